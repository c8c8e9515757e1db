# A job waited behind its submitter's 256 stuck jobs, and its status did not say so

- **Found by** reading the journal.
- **How it showed:** `job status` and `job wait` showed no progress and no reason. Only `job explain` named the wait.
- **Cause:** The status had no field for it.
- **Fix:** It has one, and both commands print it. The wait itself is a submitter's own, and ends when they cancel the stuck jobs. A task that no notary has the memory for has [its own page](task-outgrows-notaries.md). One related entry was read, and left as it is. A notary that an output was too large for keeps that mark until it rejoins, but is tried again as soon as all that are online have one.
- **Test:** `a_job_that_waits_behind_its_submitters_stuck_jobs_says_so_in_its_status`
- **Cost:** The status gains `waits_for_turn`.
