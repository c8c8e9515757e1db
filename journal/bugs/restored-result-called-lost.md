# A result that was finalized again was called lost for some seconds

- **Found by** an independent check of the fix for [lone-coordinator-restore-erases-result](lone-coordinator-restore-erases-result.md).
- **How it showed:** After the only coordinator was restored, `job status` said "DATA IS LOST" for about 9 s of a job whose result was whole.
- **Cause:** A notary's survey missed the running job's input before its collector had reminded the ledger of the result. The alert then outlasted the second finalization.
- **Fix:** The survey reminds the ledger before it calls anything lost. An alert about a running job, as from a notary that missed the job's end, does not count once that is finalized.
- **Test:** `the_input_of_a_job_that_a_restore_has_taken_back_is_not_called_lost_beside_its_result`, `what_a_job_lost_while_it_ran_is_no_loss_once_it_is_finalized`
- **Cost:** A new kind of alert.
