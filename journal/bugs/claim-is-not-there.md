# Ways in which a job within its claim lacked room

- **Found by** independent readings of [the grants](../real-room.md). In each case the job waits, says that a disk is full, and goes on once there is room. Nothing is lost.

## Mended, from format 7

| Case | How it showed | Cause | Fix | Cost |
|---|---|---|---|---|
| A large file | Five notaries have 40 MB each. A job claims 50 MB, and its first file has 26. It stopped for good with 39, 39, 39, 16 and 13 MB on the disks. | Every later file needs one of the three disks that have the first. Its size is known only after the grant. | [It fails, and keeps its input](../crowding.md). | Another placement could have held that result. |
| A backup | A result is deleted, a backup begins, and a job gets that room at once. It ended only after the backup. | The ledger frees the room at the deletion. A notary says up to 15 s later that it has had to spare the files. | A backup holds all that was given up in the 30 s before it, so the job waits at the door. | Most of that is really gone, and is not granted until the backup ends. |

The 30 s are a bound on a notary's delay, and no proof. We weighed having every notary confirm each deletion, which is an entry in the log for each notary and round, and does not end while one is down.
What a slower notary spares, it still leaves out of its measure. Only that covers a backup that begins within seconds of another's end.
`room-follows-the-disks --spared` tests the measure, and now begins its backup twice, since the ledger holds the room for the first.

- **Test:** [`claim-is-not-there`](../../tests/known-bugs/claim-is-not-there), with `--large-file` and `--backup`; [the ledger's rule](../../crates/core/ledger/tests/storage/crowding.rs); `a_backup_holds_the_room_of_what_was_given_up_just_before_it`.

## Open

Only the last of these options was built.

| Case | Option | Why not |
|---|---|---|
| The job gets the room after the deletion and *before* the backup begins, all within 15 s. It waits for the backup's end. | Grant nothing that was given up in the last 30 s | On a full store, every job would wait that long for the one before it. |
| | Refuse the backup meanwhile | A busy store might never be saved. |
| | Delete during a backup what was given up before it | Files would vanish while a store is being saved. |
| Blocks over 4 KiB, by arithmetic only. The waste counts as another program's files, so the job waits for the operator. | Grant by the block size that the system reports | NFS and ZFS report a size that small files do not take, so jobs that fit would be refused. |
| | Measure the blocks that files take, and let the job be crowded out | With compression, or space that is allocated ahead, a disk's size would move with the notary's own writes. |
| A second round of tallies, by arithmetic only. It comes out of the scratch. | Grant both rounds | [It refused a job that fits](second-round-grant-refuses-job.md). |

- **Test,** expected to fail: `room_that_was_just_freed_and_granted_again_is_there_during_a_backup`; `a_claim_for_small_files_fits_a_disk_with_blocks_of_64_kib`; `a_part_is_granted_room_for_both_rounds_of_its_tallies`.
