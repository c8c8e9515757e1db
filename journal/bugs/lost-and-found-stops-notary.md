# A notary did not start if its store was the root of a disk

- **Found by** an independent check of the operator's tools, by reading.
- **How it showed:** With a `lost+found` that only root may read, the notary exited at each start. If it could read that folder, it deleted what `fsck` had recovered there.
- **Cause:** At its start it looked for unfinished writes, which have a `#` in their names, in every folder of the store.
- **Fix:** It looks only in jobs' folders.
- **Test:** `a_store_leaves_the_other_folders_of_its_disk_alone`.
- **Cost:** None.
