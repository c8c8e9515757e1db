# A restore, or a move to a bucket, took a store in which another notary was at work

- **Found by** an independent reading of [the store's lock](shared-folder-counts-twice.md), and then shown by our tests.
- **How it showed:** A stopped host's `store` was a link to a running notary's. `assay restore` moved that notary's files away. A move to a bucket would copy and then delete them.
- **Cause:** Only a notary that keeps its store on disk took the lock.
- **Fix:** Both hold the lock while they work, and refuse if a notary has it. They do not create it, since a restore runs as root.
- **Test:** `a_restore_replaces_no_store_in_which_another_notary_is_at_work`; `a_store_in_which_another_notary_is_at_work_does_not_move_to_a_bucket`.
- **Cost:** None. A notary that is stopped has no lock, so its store is still taken.
