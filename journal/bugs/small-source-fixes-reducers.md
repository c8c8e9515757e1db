# A small source that ends first fixes the number of a large job's reducers

**This bug is open.**

- **Found by** an independent check that read the code.
- **How it shows:** on 10 workers, a first source of 20 million bases fixes 20 reducers. For 50 billion bases, the planner would choose 782.
  It costs time. Simulated, `pilot 1 --leg calm` takes 256 s as planned, 286 s with two reducers for each worker, and 553 s with 8, the least that the planner gives. That is what a fleet gets that was nearly empty when the work began.
  A reducer that fits on no worker's disk is run by a notary.
- **Cause:** a mapper writes one piece for each reducer, so their number is fixed before the first mapper runs. The other sources' sizes are not known then.
- **What was considered,** and not built. The close could begin afresh with more reducers. But an honest mapper's early answer for the same parts would then be a false answer for the new plan, and could convict it, unless commitments also named the plan.
  Or no work could begin before every source has finished, which gives up the work during the upload for all jobs with sources.
- **Test:** `a_small_source_that_ends_first_leaves_a_large_job_enough_reducers`, which is expected to fail.
- **Meanwhile:** give `job open` an `--input-size`, which plans the reducers for the whole input.
