# Under systemd, a data folder on another disk was read-only

- **Found by** an independent check of the operator's tools, by reading.
- **How it showed:** It was read in the units. The tests' stand-in for systemd applies no sandbox.
- **Cause:** `ProtectSystem=strict` left only `/var/lib/assay` writable, though the runbook allows another `dir`, and links.
- **Fix:** Each unit names its folder and its store in `ReadWritePaths`. An independent check under systemd 252 then found a linked store still read-only, since systemd drops a path inside another before it follows links.
  So `install.sh` adds the targets of those links. It leaves out one with a line break, a quote or the like: at first, as a further check showed, the service's user could put a command into the unit that way.
  `BindPaths` would need no such step, but would make every plain store a mount point, which follows its folder when that is moved away.
- **Test:** `no_edit_full_disk_or_old_copy_of_the_operators_folder_harms_the_grid` reads the unit.
- **Cost:** `install.sh` must be run again after such a link is made or changed.
