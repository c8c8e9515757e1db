# A store from a plain copy was saved before it had caught up

- **Found by** an independent check of the fix for [backup-of-a-restored-store](backup-of-a-restored-store.md).
- **How it showed:** During a backup, two notaries were restored in turn from a plain `tar`, and each was saved before it was started. The backup was called complete, and lacked a job's input.
- **Cause:** Only `backup-host` puts `CATCHING-UP` into an archive, and it accepted a notary that was not running. Nothing in a folder shows that it is an old copy.
- **Fix:** `backup-host` saves a disk only while its notary runs in that very folder, which it sees by the notary's probe of its disk. A notary that runs has set the mark itself. It now does that also when its folder `store` is replaced under it.
- **Test:** `a_store_from_a_plain_copy_is_not_saved_before_its_notary_has_started`; `a_store_that_is_replaced_under_its_notary_is_marked_until_it_has_caught_up`.
- **Cost:** A notary that is stopped, or whose disk takes no writes, cannot be saved with `backup-host`. The runbook's `tar` of a stopped grid still works. Each host's backup takes up to half a second longer.
- **Since then:** [A count of what was really saved](../complete-backups.md) has replaced this fix, and its test.
