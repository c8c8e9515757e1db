# A dataset expired while its job waited for room

- **Found by** an independent reading of [the queue](../door-queue.md), and then reproduced.
- **How it showed:** Under a retention period, `job submit dataset:NAME` waited for room. The dataset was deleted meanwhile, and the command failed.
- **Cause:** Only an open upload pins a dataset, and an upload opens only once it has room.
- **Fix:** A coordinator that tells a submitter to wait renews the datasets that the job names, as it does for a dataset that is read back.
  A pin in the queue would have missed those that wait without a place.
- **Test:** [`dataset-expires-at-the-door`](../../tests/known-bugs/dataset-expires-at-the-door).
- **Cost:** One order for each such dataset every ten minutes, or every hundredth of a short period.
