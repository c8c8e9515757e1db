# Restoring a grid's only coordinator made the other notaries erase a finalized result

- **Found by** an independent check of the operator's tools.
- **How it showed:** A job was acknowledged before a backup, and finalized after it. Once the coordinator's host was restored, the job was running again without its input. It failed after ten minutes, and every copy of its result was erased.
- **Cause:** The collector assumed that what a job needs only ever shrinks. Only the ledger knew that the job had been finalized, and a ledger can go back in time while the store does not.
- **Fix:** Before a notary gives up a job's input, it stores the ledger's record of the finalization in the job's folder. If the ledger later says that the job is running, with the same input and pipeline, and every file of the result
  is still stored, the notary hands the record back, and the job is finalized again with the same root. A result with such a record is erased only if its job was deleted, and never because it failed or its upload was abandoned.
  A notary that missed the job's end asks the others for their records first. So while one is silent, for up to ten minutes, a failed job's result files stay unless it is deleted.
- **Test:** `a_job_that_a_restore_has_taken_back_gets_its_result_again`; `a_result_outlasts_its_jobs_failure_after_a_restore_until_it_is_deleted`.
- **Cost:** One small file for each result on each notary, one more question when a job is collected, and one listing for each running job every 15 s. One command, one table and three questions are new.
  Nobody keeps the credit for a job that is finalized again, and its retention period starts afresh. A job that is cancelled first, or that the restored ledger never acknowledged, keeps its files but cannot be fetched.
