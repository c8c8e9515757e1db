# After a restore, the room of the replaced files was granted again

- **Found by** an independent check of the grants.
- **What it took:** a result of 30 MB on a disk with room for 75, and `assay restore`. A job of 30 MB was then acknowledged, and stood still, while the status showed 12 MB free and did not name the cause.
- **Cause:** a restore keeps what it replaces, in the notary's folder. The notary counted all of that folder as its own, and so as room that the ledger has accounted for. So it did with other people's files on the store's disk.
- **Fix:** those count as another program's files. Such a job is now refused at the door, with the bytes that are lacking.
- **Test:** `the_room_of_the_files_that_a_restore_has_replaced_is_not_granted`.
- **Cost:** none.
