# After `replace-host` the old and the new host shared one vote, and the grid split in two

- **Found by** an independent check of the operator's tools.
- **How it showed:** A host that was only cut off was replaced while another was down. Both returned, and in a partition each side had a majority and acknowledged jobs.
- **Cause:** The new host inherited the old one's member id, and each coordinator's own settings decided which key that was.
- **Fix:** A replacement has a new id. The leader adds it once a majority's settings list it, and gives it the old member's vote in one joint change. In a recovery a voter that is no longer listed counts as one lost disk.
- **Test:** `a_replaced_member_that_returns_makes_no_second_majority`; `a_replaced_member_that_still_runs_splits_nothing`; `a_replaced_host_is_locked_out_and_the_rest_of_the_grid_stays`; `dead_members_are_replaced_whether_or_not_others_crash_meanwhile`.
- **Cost:** Each replacement uses one of a grid's 64 member ids, and a member's number may differ from the one in its name, which the status then says. Replacing most hosts in one round of installs takes a forced recovery.
