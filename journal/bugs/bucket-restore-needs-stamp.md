# No notary started after a restore, if the bucket had lost its stamp

- **Found by** an independent check of the operator's tools in 0.6.0.
- **How it showed:** Each said that the bucket was another grid's, and then that it had no `FORMAT` file.
- **Cause:** A notary checks its bucket before it puts back what that has lost.
- **Fix:** It first puts back the backup's stamp, if the bucket has none and names no other grid. The manual's way to restore one job's files also had the wrong path for a bucket.
- **Test:** `a_restore_mends_a_bucket_that_has_lost_its_stamp_and_its_grids_name`.
- **Cost:** None.
