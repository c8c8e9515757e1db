# A repeat of FASTA with comments is refused, or makes a second job

- **Found by** an independent attack on the fixes for 0.7.0.
- **How it showed:** With its files in another order, a key was refused. With other `--mappers`, a sheet made a second job.
- **Cause:** [Our fix](old-key-finds-misread-job.md) could not tell which release made a job.
- **Fix:** [The ledger records that](../older-readers.md), and equal checksums are enough for a job of today's reader.
- **Test:** `equal_files_find_no_job_that_an_earlier_release_may_have_read_otherwise`.
- **Cost:** None. A job from before format 6 is still found only in the same order and with the same options, since it may be wrong.
