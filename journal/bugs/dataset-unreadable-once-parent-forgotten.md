# A dataset could not be read once its parent's status was forgotten

- **Found by** an independent check of chained pipelines.
- **How it showed:** A dataset was made from `job:ID`, and that result was deleted. After 10,000 more deletions, every job on the dataset was refused with "there is no job".
- **Cause:** The client asked for each parent's explanation, and gave up if one was unknown. The ledger kept a parent's record only for children that had a status, and looked a parent up only among the statuses.
- **Fix:** In [format 5](../format-5.md) a kept input holds its job's record, and so its ancestors'. A parent without a status is found through any record that names it. A dataset's contents list those ancestors, and the client takes a parent that is in neither place for one of unknown risk.
- **Test:** `a_dataset_passes_on_its_parents_after_all_their_statuses_are_forgotten`. The client's part was checked only by the check's own script.
- **Cost:** A job that names a forgotten parent takes one pass over all records. Before activation, or if format 4 has dropped the record, the dataset can be read, and the receipt says that the parent's proof is unknown.
