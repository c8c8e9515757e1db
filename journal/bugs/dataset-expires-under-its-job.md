# A dataset that a pipeline read beside other input expired early

- **Found by** an independent check of the last release's fixes.
- **How it showed:** With a period of 20 s, the dataset was gone 5 s after its last job.
- **Cause:** The client reads such a dataset back and uploads it again, and the ledger never heard that the job used it.
- **Fix:** The client names the datasets that it copies. They do not expire while the upload or its job lasts, and their period begins at its end. They can still be deleted, since the job has its own copy.
- **Test:** `a_dataset_that_a_job_has_copied_expires_a_whole_period_after_that_job`.
- **Cost:** It needs format 6, and a client of 0.7.0.
