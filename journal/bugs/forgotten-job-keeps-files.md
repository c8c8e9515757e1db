# The files of a job that a restore had forgotten could not be freed

- **Found by** reading the fix of [lone-coordinator-restore-erases-result](lone-coordinator-restore-erases-result.md).
- **How it showed:** Nothing showed them, and `job delete` said that there was no such job.
- **Cause:** Notaries erase only what the ledger calls deleted, and it had no way to call an unknown job that.
- **Fix:** Notaries report such jobs, the status names them, and an operator's `job delete` records their deletion. They cannot be fetched: who owned them, and what a receipt says of their input, was only in the ledger. Nor can a job that its owner cancelled after the restore, which `job delete` already freed.
- **Test:** `a_job_that_the_backup_never_knew_is_shown_and_can_be_deleted`.
- **Cost:** One action, one report and one field of JSON are new.
