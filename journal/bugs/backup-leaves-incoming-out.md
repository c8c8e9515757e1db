# A backup during a move of the store lacked results

- **Found by** an independent check of backups and restores.
- **How it showed:** It was called complete, though the results were still in `incoming`, which is not saved.
- **Cause:** `backup-host` looked only for the mark of a new disk.
- **Fix:** It refuses while its notary has a store to take in, and refuses to read a bucket that has any notary's [mark](others-serve-during-take-in.md). A notary that has not been started since the move has left no mark, so the runbook says to wait until all are ready.
- **Test:** `a_notary_starts_on_a_full_bucket_and_is_not_saved_until_it_has_taken_everything_in`; `a_backup_that_began_before_a_store_was_taken_in_is_never_complete`.
- **Cost:** A folder that is kept for its damaged objects stops backups until it is moved away.
