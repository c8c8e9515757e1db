# A repeated `restore --this-host` relabelled an abandoned ledger

- **Found by** an independent attack on our fix of [restored-host-never-catches-up](restored-host-never-catches-up.md).
- **How it showed:** A new disk was restored from a backup of an abandoned history, first without `--incarnation` and then with it. Its coordinator stayed out, or if the others were waiting for it, undid their restore.
- **Cause:** The first try had recorded that the host came from this backup. The second took that for the backup which the grid had gone back to.
- **Fix:** That record counts only in the incarnation that is being joined. `--this-host` is also refused for a grid's only coordinator, which has nobody to catch up from.
- **Test:** `a_restored_grids_host_catches_up_from_an_abandoned_backup_and_from_a_damaged_name`; `a_restore_that_is_refused_changes_no_file`.
- **Cost:** None. `--whole-grid` still takes files of different days, and the newest wins.
