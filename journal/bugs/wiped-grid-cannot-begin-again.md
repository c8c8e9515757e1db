# A grid that had lost every ledger could not begin again

- **Found by** an independent check of the fixes.
- **How it showed:** `install.sh --new-grid` was refused, and its advice gave a grid that never started.
- **Cause:** The guard against a second format has a way out, which nothing named.
- **Fix:** The refusal and the runbook name it: delete `/etc/assay/formatted`. The guard stays, as a host cannot tell that no other disk or backup has the ledger.
- **Test:** `a_grid_that_has_lost_every_ledger_is_told_how_to_begin_again`.
- **Cost:** None.
