# A task that fits no worker's disk visits them all

- **Found by** an independent search for stalls on real processes.
- **How it showed:** With 24 workers it took 26 tries and 549 s until a notary ran the task.
- **Cause:** A full disk first deletes its spare copies. However little that frees, the try counts as no failure, and the next comes up to 30 s later.
- **Fix:** From the second try on, a full disk counts as a failure even if room was made on it. Nor is the estimate believed that another worker has room, once five have failed. And a new pass forgets the back-offs of the last. The job takes 18 s.
  We could not count a disk as cleared only if the write would now fit, since nobody knows how much a stopped kernel had yet to write.
- **Test:** `a_task_that_fits_on_no_worker_does_not_try_each_that_has_a_spare_copy`.
- **Cost:** A task that has to clear six disks in a row goes to a notary, though it might have fitted the seventh.
