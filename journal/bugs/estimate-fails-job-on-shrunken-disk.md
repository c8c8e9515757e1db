# An estimate can fail a job on a disk that has shrunk a little

- **Found by** reading the code.
- **How it showed:** In a test of the ledger. A disk loses 40 of 747 MB. A job that has outgrown its claim writes 19 files of 20 MB, and fails, though it would have fitted before if its other 13 are empty. Its input is kept.
- **Cause:** After a loss of less than a sixteenth, the ledger takes the remaining files to be like those so far.
- **Fix:** **Open.** The ledger has seen the same of this job as of one with 32 such files, which would not have fitted anyway. So any rule either fails both, or has both wait for the operator, with the door shut. Format 5 did the second.
  Letting the job go on into the scratch would tell them apart, but the disk has lost over half of that already.
- **Test:** `a_job_whose_last_files_are_small_waits_for_a_disk_that_has_shrunk_a_little`, which is expected to fail.
