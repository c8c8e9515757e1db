# One PC that is partly cut off stops a job in passes

- **Found by** an independent check of the seals.
- **How it showed:** One worker of two kept its session, and lost UDP and the notaries. On 0.5.0 nothing was proven for 100 s in four runs. On later code it did not show in one.
- **Cause:** By reading: only the cut-off PC has room for repairs, and its outputs count as available, so the reducers that fill the other disk are never ended.
- **Fix:** **Open,** until repeated runs show otherwise. [The mend for a silent worker](../passes.md#a-worker-that-never-answers) may cover it.
- **Test:** [`cut-off-pc-stops-job-in-passes`](../../tests/known-bugs/cut-off-pc-stops-job-in-passes), which is expected to fail.
