# A late deletion erased a result whose job had been closed again since

- **Found by** an independent check of the fixes for late commands.
- **How it showed.** A `job delete` that was held up, and interrupted, took effect after a repeated `job close` had acknowledged the finalized job.
- **Cause.** A repeated `job close` was noted in the ledger only for a job that had not ended.
- **Fix.** It is noted unless the job has failed, or is deleted.
- **Test.** `a_late_deletion_erases_no_result_whose_job_was_closed_again_after_it`
- **Cost.** One more entry in the log for each such `job close`.
