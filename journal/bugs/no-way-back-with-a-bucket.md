# With a bucket, an upgrade that was given up could not be undone

- **Found by** an independent check of the operator's tools.
- **How it showed:** One host was upgraded from 0.3.0. All went back to their copies, and no notary started.
- **Cause:** The first new notary stamped the shared bucket with format 3, and no host's copy has the bucket.
- **Fix:** A bucket of 0.3.0 is stamped only once the ledger is migrated. The runbook copies the bucket, the settings and the operator's folder too.
- **Test:** `a_bucket_stays_readable_to_the_last_release_until_the_ledger_is_migrated`.
- **Cost:** None.
