# A disk that 0.3.0 had written could still replace the majority's ledger

- **Found by** an independent check of the fixes for [abandoned-backup-wins](abandoned-backup-wins.md) and [foreign-disk](foreign-disk.md), as two scripts: this one and `old-trial-disk`.
- **How it showed:** An abandoned backup, or another grid's folder, of 0.3.0 was ahead in both term and index, and won a recovery.
- **Cause:** Such a snapshot has no history. It contradicted nothing, and was taken to contain everything.
- **Fix:** No snapshot of 0.3.0 can lie beyond what a member has applied under a later release. A log that begins there can neither lead that member's recovery nor admit it.
- **Test:** `a_foreign_snapshot_that_has_no_history_does_not_pass_for_the_newest`.
- **Cost:** The grid waits until the operator moves that folder away, and the status names it.
