# A restart during a backup made the replicas differ

- **Found by** an independent check of [format 6](../format-6.md), before its release.
- **How it showed:** One coordinator had less free room than the others, refused an upload that they admitted, and then knew nothing of its finalized job.
- **Cause:** The margin for large parts was in no snapshot, and was worked out again from the datasets. What a backup keeps has no dataset any more. Our test of that went through a snapshot, but had one disk, where the margin is nothing.
- **Fix:** The new tables store it. Every snapshot that the tests and the fuzzer read back must now give the same room.
- **Test:** `a_large_part_that_a_backup_keeps_takes_the_same_room_after_a_restart`.
- **Cost:** None known.
