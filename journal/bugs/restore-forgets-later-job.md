# A whole restore on intact disks forgets a later job without a word (open)

- **Found by:** an independent check of 0.9.0's known issues.
- **How it showed:** A job was finalized after the backup, and the grid was restored on the same disks. Nothing named the job. Its only files were in the folders that `restore` advises deleting.
- **Cause:** A whole restore does not read the ledger that it replaces.
- **Fix:** none has been tried yet. This is the proposal. It reads that ledger, names the later jobs, and goes on only when told to forget them. That needs a stopped coordinator's log to be replayed. With the disks gone, no fix exists.
- **Test:** `restore_forgets_later_job`, which is expected to fail.
