# A host that came from 0.3.0 could be formatted a second time

- **Found by** an independent check of the operator's tools.
- **How it showed:** As in [new-machine-formatted](new-machine-formatted.md).
- **Cause:** The `install.sh` of 0.3.0 left no mark of the first format.
- **Fix:** That fix makes it harmless. Any install that finds a ledger now leaves the mark, too.
- **Test:** `no_edit_full_disk_or_old_copy_of_the_operators_folder_harms_the_grid`.
- **Cost:** None.
