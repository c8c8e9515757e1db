# A stage that declares more fuel than it uses overpays whoever runs it

**This bug is open.**

- **Found by** reading the guide to the public page.
- **How it showed:** A task of a job that ended at once earned the points of ten minutes. Only the leaderboard is wrong.
- **Cause:** Points follow from the declared fuel, so that no worker's report can add to them.
- **Fix:** None yet. Three caps were considered, and none was built. A notary's measurement is missing for most stages, since notaries run few tasks. A worker's report would pay liars more than the honest. The time that a run took is
  the worker's to stretch. The fuel that was used would have to be part of what workers sign and auditors compare, which changes every kernel's commitments.
  A fourth cap, the job's own duration, would pass the test, but would pay workers for holding a job up, and still overpay a long job's short tasks.
- **Test:** `a_job_that_ends_at_once_does_not_earn_minutes_of_work`, which is expected to fail.
