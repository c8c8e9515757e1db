# No notary started on a large store whose server has only the first ListObjects

- **Found by** an independent check of the fix for [odd-key-stops-notaries](odd-key-stops-notaries.md).
- **How it showed:** Beyond 1,000 objects, a restart failed.
- **Cause:** That fix had the check at the start list the whole bucket strictly.
- **Fix:** It lists an empty folder.
- **Test:** Every test in `store/tests/disks/bucket.rs`, whose server now cuts that listing short.
- **Cost:** None.
