# A command that ran out of room had half changed the grid, and could not be run again

- **Found by** an independent check of the operator's tools.
- **How it showed:** After `replace-host` failed on a full disk, it said that the grid had no such host, and some hosts' files still trusted the old key.
- **Cause:** `grid.toml` was written first, and the hosts' files one by one after it.
- **Fix:** All files go to a draft, which one rename commits. The next command finishes a committed draft, and prints its steps. `install.sh` refuses files of different revisions.
- **Test:** `no_edit_full_disk_or_old_copy_of_the_operators_folder_harms_the_grid`.
- **Cost:** A change needs room for a second copy of the folder.
