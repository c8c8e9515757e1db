# Four ways in which a job within its claim still lacks room

**These are open.** In each the job waits, says that a disk is full, and goes on once there is room. Nothing is lost.

- **Found by** independent readings of [the grants](../real-room.md).

| Case | How it shows | Cause |
|---|---|---|
| A large file | Five notaries have 40 MB each. A job claims 50 MB, and its first file has 26. It stops with 39, 39, 39, 16 and 13 MB on the disks. | Every later file needs one of the three disks that have the first. Its size is known only after the grant. |
| A backup | A result is deleted, a backup begins, and a job gets that room at once. It ends only after the backup. | The ledger frees the room at the deletion. A notary says up to 15 s later that it has had to spare the files. |
| Tallies | By arithmetic only. | One round is granted. A second, and the piece tables of lies, come out of the scratch. A lie adds no tallies, since their names have no root. |
| Blocks over 4 KiB | By arithmetic only. | Grants and measures count blocks of 4 KiB. |

## Fixes that we weighed

None was built.

| For | Option | Why not |
|---|---|---|
| A large file | Apply the door's margin for uneven hashing as each file is proven | By arithmetic it fails nine files of a seventh of a disk, which fit however they fall. |
| A large file | Fail a job whose save is refused although it has its grant | A save is also refused for surplus, scratch and other programs' files, none of which may fail a job. |
| A backup | Have the ledger hold what was deleted shortly before | Most of that is really gone, so jobs would wait for the backup more often, only at the door. |
| Tallies | Save none in a second round | Every notary would read the whole input, and again for each diagnosis. |
| Blocks | Measure real blocks | A job could then fill the disk within its grant. The ledger would need each disk's block size too. |

- **Test,** all expected to fail: [`claim-is-not-there`](../../tests/known-bugs/claim-is-not-there), with `--large-file` and `--backup`; `a_part_is_granted_room_for_both_rounds_of_its_tallies`; `a_claim_for_small_files_fits_a_disk_with_blocks_of_64_kib`.
