# A new host with another grid's leftover data replaced the whole ledger

- **Found by** an independent check of the operator's tools.
- **How it showed:** A dead host was replaced by a machine that had once run a trial grid. Its log had the higher term, both good coordinators took it, and the status said that all was well.
- **Cause:** Nothing on a disk named its grid, and the newest log won a recovery.
- **Fix:** A coordinator's folder holds the grid's first key, and another grid's is refused at the start. Behind that stands the check of [histories](abandoned-backup-wins.md).
- **Test:** `a_coordinator_refuses_the_folder_of_another_grid`; `a_disk_of_another_history_never_wins`.
- **Cost:** One more file. A folder of 0.3.0 names no grid, and is taken to be ours, so only the check of histories guards against one: its snapshot cannot be newer than what this release has applied (`a_foreign_snapshot_that_has_no_history_does_not_pass_for_the_newest`).
