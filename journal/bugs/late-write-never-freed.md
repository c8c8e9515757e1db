# A copy that landed after its sender had given up was never freed

- **Found by** an independent check of the core, under faults.
- **How it showed:** One write of an input part took 40 s. The job was finalized meanwhile, and the part stayed until the notary restarted.
- **Cause:** Only a write that returned made collection look at a finalized job again. One that is given up goes on in the disk's thread.
- **Fix:** For ten minutes after a write has failed or been given up, each round of collection looks at its job. Running every write to its end would not cover a request that the bucket applies late.
- **Test:** `a_write_that_was_given_up_is_collected_although_it_lands_after_the_jobs_end`.
- **Cost:** Such a job is listed every 15 s for that long. At first, what landed later waited for the next start. Now the job is also listed whenever the write's age has doubled (`a_write_that_was_given_up_is_looked_for_ever_more_seldom_while_its_job_is_kept`).
