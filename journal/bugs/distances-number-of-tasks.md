# The distances template refused the number of tasks that it offers

- **Found by** an independent check of the clients.
- **How it showed:** The upload ended with "the pipeline's seal refused it".
- **Cause:** Only `tasks = "samples"` turned samples on.
- **Fix:** The template has `samples = true`.
- **Test:** `the_module_that_is_shipped_passes_its_check_and_does_what_its_source_says`
- **Cost:** None.
