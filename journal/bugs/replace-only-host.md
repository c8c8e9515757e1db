# The steps for replacing a host wiped a grid of one

- **Found by** an independent check of the operator's tools.
- **How it showed:** The runbook and `replace-host` said to stop the old host, wipe it, and install the new one. That then waited for ever on an empty disk.
- **Cause:** The steps assumed that other hosts have the ledger and the store.
- **Fix:** If the host has the only coordinator or the only notary, the command and the runbook say so, and have its data carried over first.
- **Test:** `no_edit_full_disk_or_old_copy_of_the_operators_folder_harms_the_grid`.
- **Cost:** None.
