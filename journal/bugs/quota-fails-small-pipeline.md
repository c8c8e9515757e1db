# A small pipeline was failed for another job's result

- **Found by** an independent check of the core.
- **How it showed:** A k-mer job was finalized over its submitter's quota, as it may be. Their running pipeline, whose outputs were 16 bytes each, then failed.
- **Cause:** Each stored output tested the submitter's whole usage, whatever had made it too high.
- **Fix:** Built-in jobs' results that came after a pipeline was accepted do not count against it. A lowered quota, and the submitter's uploads and other pipelines, still do: otherwise many jobs together could write without bound.
- **Test:** `a_users_pipeline_is_not_failed_for_a_built_in_result_that_came_after_it_was_accepted`.
- **Cost:** While a submitter is over their quota, each output that their pipelines store costs the ledger a pass over its jobs.
