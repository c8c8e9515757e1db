# Two jobs' outputs deadlocked in a notary's scratch space

- **Found by** an independent check.
- **How it showed:** with three workers, notaries ran the tasks of two pipelines. Each result fitted the notary's disk alone. Both stood still until one was cancelled.
- **Cause:** a notary's own runs were kept until they were stored, and neither job could store beside the other's. A job that had stored a small log also seemed to have nothing left to store, and kept the turn.
- **Fix:** [a write that lacks room evicts later jobs](../eviction.md), on notaries as on workers. A save no longer needs room for a second copy in scratch.
- **Test:** `a_job_that_has_stored_a_small_log_does_not_deadlock_with_a_later_one`, and [the search](../room-search.md).
- **Cost:** the later job runs the evicted tasks again.
