# On a server without DeleteObjects, the notes of uploads stayed for ever

- **Found by** an independent check of the store.
- **How it showed:** Each object over 8 MiB left a note in the bucket. Every start made three requests for each note, in vain.
- **Cause:** The notes had a client of their own, which lacked the fall-back to single deletions.
- **Fix:** They use the store's client. The next start deletes those that have gathered.
- **Test:** `a_server_that_deletes_only_single_objects_keeps_no_note_of_a_finished_upload`.
- **Cost:** None.
