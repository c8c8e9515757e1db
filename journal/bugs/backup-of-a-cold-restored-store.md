# A store from a plain copy can be saved before it has caught up

**This bug is open.**

- **Found by** an independent check of the fix for [backup-of-a-restored-store](backup-of-a-restored-store.md).
- **How it showed:** During a backup, two notaries were restored in turn from a plain `tar`, and each was saved before it was started. The backup was called complete, and lacked a job's input.
- **Cause:** Only `backup-host` puts `CATCHING-UP` into an archive, and it accepts a notary that is not running.
- **Fix:** None has been tried yet. `backup-host` could refuse a notary that is not running.
- **Test:** Expected to fail: `a_store_from_a_plain_copy_is_not_saved_before_its_notary_has_started`.
- **Cost:** None.
