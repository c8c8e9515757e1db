# An interrupted `job delete` discarded a source that was saved after it

- **Found by** an independent check of the fixes.
- **How it showed:** The request was held up, and its user pressed Ctrl-C, kept the upload and added a source. Then the request arrived. By reading, a late `job cancel` likewise ended a job that `job submit --key` had acknowledged since.
- **Cause:** Finishing a source and submitting were about no subject in `ledger/order`, so they overtook nothing. Cancelling had none either, so nothing overtook it.
- **Fix:** All have the subject of their upload's key. Those that only carry an upload forward are never refused. The client tags a cancellation, and a repeated `job close` counts against one too.
- **Test:** `a_late_deletion_discards_no_source_that_was_saved_after_it_and_sources_need_not_take_turns`, `a_late_cancellation_ends_no_job_that_was_acknowledged_after_it`, `a_late_cancellation_ends_no_job_that_was_closed_again_after_it`.
- **Cost:** One more round trip for `job cancel`.
