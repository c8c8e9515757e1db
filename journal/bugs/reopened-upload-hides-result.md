# After a restore, a reopened upload's result was granted again, and later counted twice

- **Found by** an independent check of [format 6](../format-6.md), before its release.
- **How it showed:** A job that was admitted when that upload's claim lapsed waited on a full disk. Two minutes later, the upload itself could not be resumed for want of room.
- **Cause:** The result had no grant, and counted as another program's files only 40 s after the claim had gone. Then the upload had to claim that room a second time.
- **Fix:** A notary that starts reports such files. They stay in the upload's grant, and are part of its next claim.
- **Test:** `the_result_of_a_reopened_upload_takes_room_from_others_and_not_from_that_upload`.
- **Cost:** It needs format 6. If the upload is closed with other reads, its two results share that room until its job ends.
