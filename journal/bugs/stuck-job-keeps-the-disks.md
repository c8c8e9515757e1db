# A job that waited for its input kept the volunteers' disks from other jobs

- **Found by** an independent check of the fixes for full disks.
- **How it showed:** another submitter's job stood still for the whole of an outage.
- **Cause:** a starved job waited for any other that held room, as if that had to end.
- **Fix:** it does not wait for dormant ones: notaries run the tasks that find no room.
- **Test:** `a_job_does_not_wait_for_disks_that_are_held_by_one_that_waits_for_something_else`.
- **Cost:** the notaries' cores and disks, also beside a job of slow kernels that has filled the disks.
