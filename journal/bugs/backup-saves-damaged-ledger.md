# A backup with a damaged ledger was called complete

- **Found by** an independent attack on the fixes for 0.6.0.
- **How it showed:** A bit flipped in the log of a grid of one host. The backup and its restore both succeeded, and the coordinator then never started.
- **Cause:** The ledger's files were copied and never read. [The check of the store's files](backup-saves-damaged-file.md) had left them out.
- **Fix:** `backup-host` opens a temporary copy of the log, which checks all its pages, and hashes the snapshot. `restore` does not yet do the same for a backup that rots later.
- **Test:** [`backup-saves-damaged-ledger`](../../tests/known-bugs/backup-saves-damaged-ledger).
- **Cost:** Room for the log in the temporary folder.
