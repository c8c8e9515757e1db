# A deletion of unknown age outlived a cold start's confirmation

- **Found by** the review of [cold starts](../cold-starts.md), which listed it as a limit. Reading the rule again showed the case of datasets.
- **How it showed:** A request without `Assay-Edit` that was held up until after `assay cluster confirm` deleted a job, which the lost history may have wanted again. Such a request also deleted a dataset that a job had read since.
- **Cause:** The confirmation dropped the list of what was older than the cold start. Reading a dataset overtook only deletions that had the header.
- **Fix:** In [format 5](../format-5.md) that list stays until the next cold start, and has the kept inputs too. A dataset that has been read counts as taken up, as a job does whose key was used again.
- **Test:** `an_order_of_unknown_age_destroys_nothing_older_than_a_cold_start_even_after_the_confirmation`; `a_deletion_of_unknown_age_spares_a_dataset_that_has_been_read`.
- **Cost:** Plain HTTP needs the header to delete or cancel anything older than the latest cold start, and for a dataset that has been read, or its job. `assay` always sends it.
