# Every notary withdrew after the operator's folder was rebuilt

- **Found by** an independent check of the fix for [old-notary-fills-old-bucket](old-notary-fills-old-bucket.md).
- **How it showed:** The store had been moved since the old copy. After the runbook's steps no result could be fetched.
- **Cause:** The runbook did not name the new count, and `install.sh` did not check it.
- **Fix:** Both do.
- **Test:** The check of `store_moves` in `deploy/src/mended_tests.rs`.
- **Cost:** None.
