# `install.sh --new-grid` on a replaced disk made it pass for a whole one

- **Found by** a reading of the runbook's warnings.
- **How it showed:** It was read in the code. Two tries lost nothing, since recovery allows for a minority of old disks. But a forced recovery would not have named this one as lost.
- **Cause:** Nothing but the runbook kept a running grid's host from being formatted.
- **Fix:** `coordinator format` asks the other coordinators, and refuses if one has a ledger. `install.sh` also leaves a mark in `/etc/assay`, and refuses a second time for the same grid.
- **Test:** `a_lost_disk_is_not_formatted_as_if_the_grid_were_new`; `no_edit_full_disk_or_old_copy_of_the_operators_folder_harms_the_grid`.
- **Cost:** The first install waits up to 2 s for hosts that are not up. A wholly new machine that is formatted while no other coordinator answers [counts as an empty disk](new-machine-formatted.md).
