# Pointing the notaries at a larger disk lost every result

- **Found by** an independent check of the operator's tools.
- **How it showed:** `reconfigure` accepted another `dir`, and its steps restarted each notary on an empty folder.
- **Cause:** Only a bucket counted as the store's place.
- **Fix:** `reconfigure` refuses another `dir` without `--forget-store`. Even then `install.sh` refuses while the old folder has data and the new one none. `replace-host` keeps an edited `dir`.
- **Test:** `no_edit_full_disk_or_old_copy_of_the_operators_folder_harms_the_grid`; `edits_that_would_lock_volunteers_out_are_refused`; `a_replacement_keeps_the_folders_of_the_data`.
- **Cost:** None.
