# A restored store was saved before it had caught up

- **Found by** an independent check of the fix for [backup-outlasts-two-stores](backup-outlasts-two-stores.md).
- **How it showed:** Two notaries were restored from an earlier backup in turn, and each was saved while it caught up. The backup was called complete, and lacked a job's input.
- **Cause:** `backup-host` waited only for a disk that had been found empty.
- **Fix:** A notary's folder has the file `CATCHING-UP` from each start, and in each backup, until the notary has copied what it lacks or is full. `backup-host` waits for that too.
- **Test:** `a_restored_store_is_not_saved_until_it_has_caught_up`.
- **Cost:** A notary that was stopped before it had caught up must be started before its host can be saved. Since [a later fix](backup-of-a-cold-restored-store.md), every one must.
- **Since then:** [A count of what was really saved](../complete-backups.md) has replaced this fix, and its test.
