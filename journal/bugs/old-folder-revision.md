# With an old copy of the operator's folder, a drain that never began was said to have ended

- **Found by** an independent check of the operator's tools.
- **How it showed:** The copy made a second revision 2. `remove-drained` took the hosts' revision 2 for it, and told the operator to wipe them. Installing an old folder also undid rotations.
- **Cause:** Settings were known only by a counter.
- **Fix:** Each revision has a random id, and settings list those of their forerunners. Nodes report theirs. `remove-drained`, `finish-rotation` and `install.sh` refuse unless the hosts' settings are in that list.
- **Test:** `an_old_copy_of_the_operators_folder_ends_no_change_that_the_hosts_have_not_begun`; `no_edit_full_disk_or_old_copy_of_the_operators_folder_harms_the_grid`.
- **Cost:** A new field in the settings and the status. Going back to an older folder takes `install.sh --force`. A folder that 0.3.0 wrote has that release's `install.sh`, which checks nothing.
