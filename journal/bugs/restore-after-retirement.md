# Backups from before a host was retired restored to a grid that waited for that host

- **Found by** an independent check of the operator's tools.
- **How it showed:** After a move and a whole restore, all three hosts waited for the retired one. Even when forced, the grid had two voters, or never started.
- **Cause:** The restored log named voters that the settings no longer listed, and nothing removed those.
- **Fix:** Nobody waits for an unlisted voter, and the leader takes its vote. If the old voters cannot go on, a forced recovery makes the listed members the voters, provided that all of them answer.
- **Test:** `backups_from_before_a_minority_retired_restore_to_full_strength_by_themselves`; `a_force_makes_the_listed_members_the_voters_if_the_old_ones_cannot_go_on`.
- **Cost:** None.
