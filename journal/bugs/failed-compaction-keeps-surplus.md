# A compaction that met a full disk is never tried again

- **Found by** an independent attack on [the shedding of copies](../shedding-surplus-copies.md).
- **How it showed:** Two disks were full to the last byte for 40 s, while they had surplus copies of small parts. Those stayed, also after a restart, and a later job within its claim waited for room.
- **Cause,** by reading: The pack disowns the surplus before its first write. The next round finds nothing to shed, and records the chore as done.
- **Fix:** **Open.** None has been tried. The chore should not be finished while a pack has disowned records.
- **Test:** [`failed-compaction-keeps-surplus`](../../tests/known-bugs/failed-compaction-keeps-surplus), which is expected to fail.
