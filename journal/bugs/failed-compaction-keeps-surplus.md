# A compaction that met a full disk is never tried again

- **Found by** an independent attack on [the shedding of copies](../shedding-surplus-copies.md).
- **How it showed:** Two disks were full to the last byte for 40 s, while they had surplus copies of small parts. Those stayed, also after a restart, and a later job within its claim waited for room.
- **Cause:** The pack disowns the surplus before its first write. The next round finds nothing to shed, and records the chore as done.
  The same kept an ended job's garbage, and the second copies that a crash in mid-compaction leaves.
- **Fix:** A pack has *dead records* if it is longer than its index and its damage explain. Any pruning then rewrites it, each round of shedding tries again, and the chore is not done until none is left.
  The list of disowned records would not have done, since it is forgotten when the pack falls idle. Damage alone still rewrites nothing, and nor is a pack rewritten that could not all be read.
- **Test:** `what_a_failed_compaction_has_disowned_goes_with_the_next`; `a_compaction_that_was_cut_short_is_finished_although_no_surplus_is_left`. [The script](../../tests/known-bugs/failed-compaction-keeps-surplus) takes two minutes, and is run by hand.
- **Cost:** A pack that cannot be rewritten is looked at in every round.
