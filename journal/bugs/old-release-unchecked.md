# Folders of 0.3.0 passed every check

- **Found by** reading the fixes of [old-folder-revision](old-folder-revision.md) and [foreign-disk](foreign-disk.md).
- **How it showed:** A host's folder with the old `install.sh` undid a rotation, and a new grid started on another's old ledger.
- **Cause:** That script calls no check, and that release wrote no name into its data folders.
- **Fix:** `install.sh` keeps a copy of the settings in `/etc/assay/checked`, and a node whose settings have no revision ids checks them against that when it starts. A new grid's settings say that it began in format 3, so it refuses older data. `install.sh` also refuses nameless data that another grid's settings point to. Between two grids of 0.3.0, nothing on the disk can tell more.
- **Test:** `no_edit_full_disk_or_old_copy_of_the_operators_folder_harms_the_grid`; `a_grid_of_this_release_adopts_no_folder_of_the_last`; `a_grid_is_not_installed_over_anothers_data_that_names_no_grid`.
- **Cost:** The settings gain `first_format`. The old script has stopped the host by the time of the refusal, so it is down until a current folder is installed.
