# The worker's page asked a suspended PC for a code, and had TLS errors in its headline

- **Found by** an independent check of the web pages.
- **How it showed:** Another account's code changed nothing, and the page did not say why. While the grid was down, the headline quoted a library.
- **Cause:** Every refusal opened the form, and the summary included the last error.
- **Fix:** The form opens by itself only if the invitation is at fault. Otherwise it says that no code will help. The last error has its own line, on the page and in `worker status`.
- **Test:** `a_suspended_workers_page_asks_for_no_code_and_says_that_none_would_help`; `while_the_grid_is_down_the_headline_is_plain_and_the_error_is_below_it_as_in_the_status`.
- **Cost:** None.
