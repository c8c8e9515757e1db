# A job that had stored a small log deadlocked with a later one

- **Found by** an independent check of the previous fix for full notaries.
- **What it took:** 150 MB of room. One job stored a log, computed, and wrote 88 MB. One of 104 MB came meanwhile. Both stood still. With the same cause, a result that fitted waited for as long as another job computed.
- **Causes:** the job with the least left to store had the turn, and a stage with no output yet counted for nothing. With three workers, notaries ran the tasks and kept the outputs until they were stored, and neither job could store beside the other's.
- **Fix:** turns are gone, with the other guesses. [Room is granted](../grants.md), so the second job waits at the door. [A write that lacks room evicts later jobs](../eviction.md), on notaries as on workers, and a save needs no room for a second copy in scratch.
- **Test:** `a_job_that_has_stored_a_small_log_does_not_deadlock_with_a_later_one`, and [the search](../room-search.md).
- **Cost:** a job whose declared limits do not fit beside a running one's is acknowledged later. An evicted task runs again.
- **Its script's control once failed a job for room.** If the second job is admitted before the first result is deleted, its claim is cut down, and it outgrows that. Withholding the deletion forces this failure.
  [The script](../../tests/known-bugs/small-log-deadlocks-jobs) now forces the other order, and demands that both jobs are finalized.
