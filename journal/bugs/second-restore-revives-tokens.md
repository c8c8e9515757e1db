# Restoring an older backup and then a newer one revives a revoked token

- **Found by** an independent attack on the fixes for 0.6.0.
- **How it showed:** A token was made between two backups, and revoked after both. It worked again once both had been restored in turn.
- **Cause:** The list of [revocations](../revocations.md) is made again from the first restored ledger, which does not know that token.
- **Fix:** **Open.** None has been built. The list should keep the entries that its ledger does not know.
- **Test:** [`second-restore-revives-tokens`](../../tests/known-bugs/second-restore-revives-tokens), which is expected to fail.
