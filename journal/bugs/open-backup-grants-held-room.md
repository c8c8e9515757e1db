# Room that an open backup holds is granted again

- **Found by** an independent check that followed a review's leads.
- **How it showed:** A result was deleted during a backup. The next job filled the disks, and stood still until the backup ended.
- **Cause:** The ledger frees a grant at once, and the store deletes nothing during a backup.
- **Fix:** **Open.** None has been built. What is released during a backup should count as kept until its end.
- **Test:** [`open-backup-grants-held-room`](../../tests/known-bugs/open-backup-grants-held-room), which is expected to fail.
