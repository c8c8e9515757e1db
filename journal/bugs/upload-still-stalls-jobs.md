# An upload took the room that a running job needed for its result

- **Found by** an independent check of the fix for [upload-fills-disks](upload-fills-disks.md).
- **How it showed:** With 314 MB free, a job with a result of 84 MB was acknowledged. Another user's upload left 80 MB, and the job ended only once that was deleted.
- **Cause:** The room that input must leave followed from the input alone, and not from what acknowledged jobs will write.
- **Fix:** With each part, the ledger tells the notary how much running pipelines have declared for results that are not yet stored. A disk takes new input only while it keeps twice that free too, since a notary may hold an output beside its stored copy. It does so up to three times what the open uploads hold. Without that cap, one high declaration would keep every upload out. No saved part is dropped. [Some cases are still open](earlier-upload-stalls-jobs.md).
- **Test:** [upload-still-stalls-jobs](../../tests/known-bugs/upload-still-stalls-jobs), and `open_uploads_leave_room_for_declared_results_and_no_declaration_keeps_a_small_one_out`.
- **Cost:** While pipelines that declare much are running (the default is 256 MiB a task), open uploads get only about a quarter of the room, and are then told that the disk is full. Each notary keeps room for whole results, though it may hold only a share. The ledger's answer about an upload gains a field.
