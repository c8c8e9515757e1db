# The output of a `backup-host -` that had failed was a well-formed backup

- **Found by** an independent check of the operator's tools.
- **How it showed:** The command failed halfway, and a pipe hid its exit code. `assay restore` later took the file, and three results of three were missing.
- **Cause:** `tar::Builder` ends the archive when it is dropped, and those two blocks are what a restore looks for.
- **Fix:** We write them ourselves, after the last check.
- **Test:** `a_backup_has_what_its_own_ledger_needs_whatever_the_bucket_lists`.
- **Cost:** None. Such files of earlier releases still pass.
