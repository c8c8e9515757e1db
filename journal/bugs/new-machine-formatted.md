# A new machine of an old grid was formatted while no other coordinator answered

- **Found by** reading the fix of [second-new-grid](second-new-grid.md).
- **How it showed:** The grid rightly waited for its third host. But a forced recovery that named no lost disk was taken, and a confirmed invitation was gone. Without `--new-grid` that recovery was refused.
- **Cause:** Formatting marked a disk as whole. A new machine has no mark of an earlier format, so only its peers can tell it that the grid is old.
- **Fix:** A formatted disk counts as empty until its coordinator has heard from every other that none has a ledger. Until then the status names the hosts that a new grid waits for.
- **Test:** `a_new_machine_that_is_formatted_counts_as_a_lost_disk`; `a_new_cluster_says_whom_it_waits_for_and_begins_with_the_last`.
- **Cost:** One more round of reports when a grid is created, which already needed every host. To force a new grid to begin without one, its formatted disks must be named.
