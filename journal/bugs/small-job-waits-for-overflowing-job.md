# A job of seconds waited for the end of one that overflowed the volunteers' disks

- **Found by** the simulator.
- **How it showed:** Jobs of 3 s ran one after another beside a job that was too large for the disks. One took 303 s.
- **Cause:** Once it had met a full disk it was set aside for the older job, which it gained next to nothing, and could not go on until that had ended.
- **Fix:** A job of under 64 MiB and a minute of fuel is not set aside. In place of that, notaries run its tasks that do not fit.
- **Test:** `a_job_of_seconds_does_not_wait_for_the_end_of_one_that_overflows_the_disks`.
- **Cost:** Beside such a job, notaries may run tasks of tiny ones.
