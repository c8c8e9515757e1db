# Restoring the hosts of a grid with a bucket made the notaries erase a finalized result

- **Found by** an independent check of the operator's tools.
- **How it showed:** A job that every backup knew was finalized, and the hosts were restored. It came back without its input, failed, and its intact result was erased from the bucket.
- **Cause:** As in [lone-coordinator-restore-erases-result](lone-coordinator-restore-erases-result.md).
- **Fix:** The same. The record is in the bucket, beside the result, so restoring the hosts does not take it back.
- **Test:** `a_job_that_a_restore_has_taken_back_gets_its_result_again`, on disks, whose code a bucket shares.
- **Cost:** None beyond that one's.
