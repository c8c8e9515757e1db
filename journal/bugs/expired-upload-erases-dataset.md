# A reopened upload that expired erased a failed job's dataset

- **Found by** a reading of [an earlier fix](reopened-upload-erases-dataset.md).
- **How it showed:** On a store with a scripted ledger, a job failed and kept its input. The ledger went back to its open upload, which ended with nothing kept, and the dataset was erased. It was not shown on whole grids, where expiry takes a week.
- **Cause:** The ledger said "no result" both of a dataset that had been deleted and of one that it never had. The store took that for a deletion.
- **Fix:** Format 6 remembers that a failed job's dataset was deleted, and only that answer, or the job's deletion, erases it. An operator can now delete an expired upload by its id, which frees what was spared.
- **Test:** `a_failed_jobs_dataset_outlasts_its_reopened_upload_until_the_ledger_says_that_it_is_deleted`; `only_a_deletion_tells_the_notaries_to_erase_a_failed_jobs_dataset`; `an_operator_can_delete_what_notaries_spare_of_an_upload_that_has_expired`.
- **Cost:** It needs format 6.
