# During a backup, jobs that wrote nothing filled the store

- **Found by** an independent check of [format 6](../format-6.md), before its release.
- **How it showed:** After ten jobs of 16 bytes, 59 MB counted as kept.
- **Cause:** The eighth of a claim that is shared out in advance was taken to be written.
- **Fix:** A share counts only as far as the job has stored outputs.
- **Test:** `a_job_that_has_written_little_leaves_little_to_a_backup`.
- **Cost:** None known.
