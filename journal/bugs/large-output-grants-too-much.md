# On five notaries, one large result file made the ledger grant too much

- **Found by** an independent check of [format 6](../format-6.md), before its release.
- **How it showed:** Three disks of five filled up, and a job within its claim waited.
- **Cause:** The margin for [few parts](few-parts-grant-too-much.md) left results out, though hashing places those too where there are more notaries than copies.
- **Fix:** Every output that asks for room adds to the margin, for those who come to the door afterwards.
- **Test:** `what_is_free_beside_a_result_of_one_large_file_can_be_stored`.
- **Cost:** It does not help jobs that were admitted before that output was proven, and leaves out results from before activation. They can still wait beside a file of over a tenth of a disk.
