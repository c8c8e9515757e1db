# `restore --this-host` relabelled an abandoned history

- **Found by** an independent check of the operator's tools.
- **How it showed:** After a whole restore to an older backup, one host was restored from the newest file. Its coordinator exited with "entries that the others lost", and stayed out.
- **Cause:** Any file got the host's incarnation, since it might be the backup that the grid had gone back to.
- **Fix:** Of a file of another incarnation only the store is restored, unless the host's ledger came from that very backup. The ledger begins empty, and catches up. A lone coordinator is told to use `--whole-grid`.
  Refusing such files would have left no usable backup after a whole restore. Keeping the host's own ledger would keep whatever the restore was to mend.
- **Test:** `a_restored_grids_host_catches_up_from_an_abandoned_backup_and_from_a_damaged_name`.
- **Cost:** Until it has caught up, that coordinator counts as a lost disk.
