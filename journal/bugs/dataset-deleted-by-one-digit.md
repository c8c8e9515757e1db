# A dataset could be deleted by one digit of its id

- **Found by** an independent check of chained pipelines, by reading.
- **How it showed:** A slip such as `dataset delete 1` deleted the only dataset that began with 1. For an operator that could be anybody's.
- **Cause:** Reading and deleting shared one look-up.
- **Fix:** Deleting takes eight digits, as for a job. Both the client and the coordinator check that, since the client sends the whole id.
- **Test:** `a_dataset_is_deleted_only_by_eight_digits_and_is_then_not_said_to_be_kept`; `a_deletion_takes_eight_digits_and_only_its_own_copies_are_told_that_it_is_done`.
- **Cost:** A client of 0.5.0 still takes one digit.
