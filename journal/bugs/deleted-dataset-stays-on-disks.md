# A deleted dataset stayed on the disks while its job's result lacked a file

- **Found by** an independent check.
- **How it showed:** The status counted the reads as gone, and gave their room out again. They stayed until the job was deleted.
- **Cause:** No input goes before its result has been seen, in case a restore has left the ledger ahead of the disks. That did not tell a deleted dataset from input that was never kept.
- **Fix:** A disk that already has the job's record of finalization is not behind the ledger, so it deletes the reads.
- **Test:** `a_lost_sample_is_not_counted_its_deleted_reads_go_and_the_advised_job_mends_it`.
- **Cost:** None. A notary that was down from before the job's end until after the deletion still keeps its copy while the result is lost.
