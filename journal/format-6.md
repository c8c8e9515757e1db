# Format 6: the store's room

- **Problem.** Most mends to [the room](real-room.md) change what a logged command does, and some need new tables.
- **Decision.** As in [format 5](format-5.md), each new rule asks `Ledger::format`. The new tables are one struct, which a snapshot has after the old layout, and only in format 6. So no released type had to be copied.
- **Status.** Current.

| Rule | Before activation |
|---|---|
| Margins for [sites](bugs/two-sites-grant-too-much.md), [large parts](bugs/few-parts-grant-too-much.md) and [large outputs](bugs/large-output-grants-too-much.md) | Open. |
| [A backup keeps its room](bugs/open-backup-grants-held-room.md) | Open. For a backup that spans the activation, notaries count what it had spared. |
| [The queue](door-queue.md), and [claims that go with their disk](bugs/claim-outlives-its-disk.md) | Open. |
| [Only a deletion erases a failed job's dataset](bugs/expired-upload-erases-dataset.md) | Open. The migration finds those that were deleted earlier. |
| [A copied dataset outlasts its job](bugs/dataset-expires-under-its-job.md) | Open. |
| [A job from before any measure waits](bugs/upgraded-job-fails-for-filled-disk.md) | It fails, and keeps its input. |
| [Unpublished results and pardons outlast a restore](standings.md) | Open. |
| Sizes of 1 PiB and more are refused | They saturate. |

A dataset's squared part sizes are in no snapshot. They are worked out when one is read, and the fuzzer checks that this agrees with the running sums. Leaving them out of the new tables too [made replicas differ](bugs/restart-in-backup-splits-ledger.md).

## Overflows

An input, a claim or an output that the sums could not hold is refused, and the job of such an output fails with its input kept (`a_size_that_the_sums_cannot_hold_is_refused`).
Points come with a finalization, which cannot be refused. So the input whose points could overflow is refused, counting a part as often as it is listed. An account's total over all jobs saturates. Earlier formats still wrap.
