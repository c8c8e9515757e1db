# A job that fitted failed when another program filled the disks

- **Found by** an independent attack on [the fix of a hang](upgraded-upload-deadlocks-job.md#a-second-cause), which had caused it. No release had it.
- **How it showed:** A stage wrote four files of 5 MB, and then 96 of 8 kB. With the disks filled for a while, it failed for want of "500.5 MB", even when it had declared its true size.
- **Cause:** The ledger took an estimate from a stage's first outputs for proof that the job would never have fitted.
- **Fix:** The estimate counts only if the job has outgrown its grant, and the stores have lost no more than a notary's scratch, a sixteenth of a disk. After a larger loss, the job waits.
  Undoing the earlier fix would have brought back its hang, for which an ordinary drift of 5 MB in 200 was enough.
- **Test:** `no_estimate_fails_a_job_whose_disk_another_program_has_filled`. [The script](../../tests/known-bugs/filled-disk-fails-job-that-fits) takes minutes, and is run by hand.
- **Cost:** After a larger loss, a job that could never fit waits until the room is back, and fails only then.
  After a slight one, or if it is older than any measure, the estimate can still fail a job that is beyond its claim and would have fitted. It keeps its input.
