# After `add-host`, a dataset's surplus copies deadlock a job

- **Found by** an independent check that followed a review's leads.
- **How it showed:** A grid grew from one host to three. Each disk held 88 MiB of a dataset that the ledger counted as 59, and a job still waited after 700 s.
- **Cause:** [That of a notary's reboot](stand-in-copies-deadlock-job.md).
  The new hosts took more than their share because a notary that has never caught up stands in for every other that has not either.
- **Fix:** [The same](../shedding-surplus-copies.md). The job now ends within 10 s, in five runs of five.
- **Test:** Those of that bug; `old_notaries_give_up_the_copies_that_have_moved_once_that_is_safe`.
- **Cost:** The same.
