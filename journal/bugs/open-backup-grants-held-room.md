# Room that an open backup holds is granted again

- **Found by** an independent check that followed a review's leads.
- **How it showed:** A result was deleted during a backup. The next job filled the disks, and stood still until the backup ended.
- **Cause:** The ledger frees a grant at once, and the store deletes nothing during a backup.
- **Fix:** What is deleted, expires or is left by a job during a backup stays counted until that ends. A job that waits for it is told so, and does not fail. See [the rule](../real-room.md).
- **Test:** `what_is_given_up_during_a_backup_keeps_its_room_until_that_ends`; [`room-follows-the-disks --spared`](../../tests/known-bugs/room-follows-the-disks).
- **Cost:** It needs format 6. What was deleted just before the backup began can count as free for up to 15 s of it.
