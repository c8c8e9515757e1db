# `result merge --allow-repeats` refused equal results

- **Found by** an independent check of the clients.
- **How it showed:** Two folders with one root could not be added, though two samples may have equal counts.
- **Cause:** That check did not look at the option.
- **Fix:** It does. One folder that is named twice is still refused.
- **Test:** `equal_results_are_added_if_that_is_allowed`.
- **Cost:** None.
