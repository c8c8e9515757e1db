# With public certificates, no rotation or drain could be finished

- **Found by** an independent check of the operator's tools.
- **How it showed:** `finish-rotation` failed with "UnknownIssuer", and every change wrote `ca` back into `client.toml`.
- **Cause:** The operator's commands always trusted the grid's own authority, and no other.
- **Fix:** They follow the `ca` of the folder's `client.toml`, or its absence, and keep it. `add-host` and `replace-host` then say that the new host needs such a certificate.
- **Test:** `no_edit_full_disk_or_old_copy_of_the_operators_folder_harms_the_grid`.
- **Cost:** None.
