# A sheet was left out of its study after a coordinator's restart

- **Found by** an independent check, which killed leaders while three clients added lanes to one study.
- **How it showed:** The command warned that the grid had no studies yet, made its jobs, added nothing to the study, and exited with 0. Trimming was refused with the same false cause.
- **Cause:** The client took the grid's format from `/v1/cluster`, which a coordinator answers before it has caught up.
- **Fix:** If that answer is marked stale and has an earlier format, the client first finds a coordinator that has caught up.
- **Test:** `a_coordinator_that_has_just_restarted_is_not_taken_for_one_of_an_earlier_release`.
- **Cost:** Two more requests in that case.
