# Jobs that were set aside never went on, beside a job that waited for something else

- **Found by** an independent check of the fixes for full disks.
- **How it showed:** the disks were empty, and an older pipeline waited for a worker with enough memory.
- **Cause:** the guessed need of every other job was counted as taken.
- **Fix:** a job that has neither finished anything nor asked for room for a minute is dormant, and is not counted.
- **Test:** `jobs_that_take_turns_do_not_wait_for_an_older_job_that_no_worker_can_run`.
- **Cost:** beside a job of slow kernels, one that goes on may be set aside again.
