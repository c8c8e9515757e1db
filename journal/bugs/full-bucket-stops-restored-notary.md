# A restored notary exited at each start if the bucket was full

- **Found by** an independent check of backups and restores.
- **How it showed:** It could not put back a job that had been deleted since the backup.
- **Cause:** Any failure to take in a store ended the process.
- **Fix:** On a full bucket it keeps the folder and its mark, logs what to do, and starts. A notary whose own disk is full still exits, since the others would otherwise call lost what it has yet to copy.
- **Test:** `a_notary_starts_on_a_full_bucket_and_is_not_saved_until_it_has_taken_everything_in`.
- **Cost:** The rest is copied only at the notary's next start, and its host is not backed up until then.
