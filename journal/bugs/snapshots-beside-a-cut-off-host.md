# Snapshots of most coordinators let results expire by a forgotten period

- **Found by** our own list of limits, and an independent reading of the promises.
- **How it showed:** One coordinator is cut off, and stays up. The other two lengthen the retention period, and are then put back to snapshots. The three meet, and go on by the old period.
- **Cause:** A start was cold only if no member had stayed up. But one that stayed up vouches only for what it has heard.
- **Fix:** A start is [cold](../cold-starts.md) if the voters that did not stay up are a majority, since those could have committed alone.
  Release 0.4 had the stores as witnesses. That does not help here: a host's store is on the same snapshot, or behind the same cut.
- **Test:** `snapshots_that_forget_a_commit_are_a_cold_start_though_a_member_that_was_cut_off_has_stayed_up`. `every_member_sees_a_cold_start_once_most_have_been_down_and_not_before` used to demand that two restarts of three are no cold start. No coordinator can tell those from this bug.
- **Cost:** When two of three coordinators, or three of five, have been down at once, commands under way are void, and nothing expires until `assay cluster confirm`.
