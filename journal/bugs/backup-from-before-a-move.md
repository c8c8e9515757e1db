# A backup from before a move to a bucket was restored as lost data

- **Found by** an independent check of backups and restores.
- **How it showed:** The status said DATA IS LOST, with the results on every host's disk.
- **Cause:** A notary with a bucket never looked at its folder `store`.
- **Fix:** If that folder holds jobs, it is taken in like those in `incoming`, and then deleted.
- **Test:** `a_notary_with_a_bucket_takes_in_the_store_that_is_on_its_disk`.
- **Cost:** A store that was left behind by an earlier move is uploaded once, and its garbage is then collected.
