# A backup with no copy of the bucket ended with success

- **Found by** an independent check.
- **How it showed:** A script passed `--bucket-is-copied` on every host, and its own copy had stopped working. `end-backup` exited with 0.
- **Cause:** It took the hosts' flags as the operator's word, and only its text had a caveat.
- **Fix:** `end-backup` fails unless some host's file has the bucket, or it is given `--bucket-is-checked`.
- **Test:** `a_backup_that_cannot_read_the_bucket_asks_for_its_copy`.
- **Cost:** Such scripts need the flag. No command checks the operator's copy yet, so one that passes the flag blindly is no safer.
