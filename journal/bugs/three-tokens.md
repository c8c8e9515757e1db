# Three tokens stopped every other sealed pipeline

- **Found by** the project's own review, and shown by an independent check of pipelines.
- **How it showed:** seven endless seals of three submitters kept a fourth's job of one task waiting. `job explain` blamed a worker.
- **Cause:** a notary never took back a slot for paused code.
- **Fix:** a submitter who has no slot displaces the newest computation of whoever has most, as a local fault. A submitter's only one is safe for 10 s. `job explain` says when a notary has the output already.
- **Test:** `three_submitters_with_endless_code_do_not_keep_out_a_fourth`; `when_every_submitter_has_one_slot_only_the_newest_is_displaced_and_not_at_once`.
- **Cost:** a displaced seal begins again. `memory.grow` still costs one unit of fuel, since a new price would change what kernels may do.
