# A restore let revoked tokens work again

- **Found by** a review of the documents, which admitted it.
- **How it showed:** After `assay restore --whole-grid`, a token or an invitation that had been revoked since the backup worked, and a convicted account was in good standing. A thief's deletions are a likely reason to restore.
- **Cause:** Revocations were only in the ledger.
- **Fix:** Each coordinator keeps [a list of them beside its ledger](../revocations.md). A restore leaves it there, and the coordinator logs it again before it answers.
- **Test:** `whoever_was_shut_out_since_the_backup_stays_out_after_each_restore`.
- **Cost:** One small file, and one more sync for each revocation. If every coordinator's disk is lost, or goes back to a snapshot, nothing remembers.
