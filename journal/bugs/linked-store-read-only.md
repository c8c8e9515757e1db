# Under systemd, a data folder on another disk was read-only

- **Found by** an independent check of the operator's tools, by reading.
- **How it showed:** It was read in the units. The tests' stand-in for systemd applies no sandbox.
- **Cause:** `ProtectSystem=strict` left only `/var/lib/assay` writable, though the runbook allows another `dir`, and links.
- **Fix:** Each unit names its folder and its store in `ReadWritePaths`. It has not been tried under real systemd.
- **Test:** `no_edit_full_disk_or_old_copy_of_the_operators_folder_harms_the_grid` reads the unit.
- **Cost:** None.
