# One PC that is partly cut off stops a job in passes

- **Found by** an independent check of the seals.
- **How it showed:** One worker of two kept its session, and lost UDP and the notaries. On 0.5.0 nothing was proven for 100 s in four runs. On later code it did not show in one.
- **Cause:** By reading: only the cut-off PC has room for repairs, and its outputs count as available, so the reducers that fill the other disk are never ended.
- **Fix:** [The mend for a silent worker](../passes.md#a-worker-that-never-answers) leaves such a PC out of the passes, so nothing waits for its room. We changed nothing more for it.
- **Test:** `a_job_in_passes_goes_on_without_a_pc_that_moves_no_pieces`.
- **Cost:** None.
