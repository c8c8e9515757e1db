# No notary started on a full bucket

- **Found by** an independent check of the operator's tools.
- **How it showed:** After a restart no result could be fetched, and `job delete` could never make room.
- **Cause:** A notary exited if it could not write a probe. And no bucket's refusal counted as a full store, which frees a job's input first.
- **Fix:** Only a bucket that has no stamp yet must take the probe. The common servers' answers for a quota count as a full store.
- **Test:** `a_full_bucket_is_opened_and_read_and_says_that_it_is_full`.
- **Cost:** A key that has lost the right to write shows in the log and at the next upload, and no longer at the start.
