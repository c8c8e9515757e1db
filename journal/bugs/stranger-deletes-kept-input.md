# Another submitter could delete a kept input

- **Found by** an independent check of chained pipelines.
- **How it showed:** A job failed for room and said that its input was kept. A stranger, who had worked out the dataset's name and kept asking to delete it, had already been answered 200.
- **Cause:** Only the coordinator checked owners, on a ledger that it had read earlier. It logged the deletion of an unknown name unchecked, in case that was the copy of a request which had succeeded. The dataset came to exist between the reading and the log.
- **Fix:** In [format 5](../format-5.md) the ledger checks the scope and the owner of every kind of order when it applies it. In any format, a coordinator logs nothing for an unknown name: it looks for an earlier copy of the request in the ledger that it has read.
- **Test:** `a_strangers_order_changes_nothing_and_overtakes_none_of_the_owners`; `the_deletion_of_a_dataset_that_does_not_exist_is_not_logged`; `a_strangers_deletion_in_a_log_of_format_4_replays_as_it_was_applied`.
- **Cost:** None. The hole stays open at a coordinator that still runs 0.5.0.
