# A restored grid deleted results by its backup's retention period

**Part of this bug is open:** a restore from snapshots of whole disks, with every store on them, or before a store has heard of the change.

- **Found by** reading the fix of [lone-coordinator-restore-erases-result](lone-coordinator-restore-erases-result.md).
- **How it showed:** The operator turned retention off after a backup. After the restore, results expired again.
- **Cause:** A ledger did not know that it had gone back in time.
- **Fix:** The first leader of a new [epoch](histories-look-alike.md) records it before it moves the clock. Nothing then expires until `assay retention set`, and the status says so. So all that notaries erase before they hear of [a second ledger](stays-out-obeys-deletions.md) is what an owner has deleted or cancelled, or the input of a job that has failed. No rule could keep that, short of erasing nothing while any coordinator is away.
  Nothing tells a backup of 0.3.0 from the ledger that was in use, so the migration from that release pauses retention too.
- **Fix for snapshots:** Nothing on a snapshot of a whole disk shows that it is one, but a bucket or a notary's host that was not taken back is a witness. The ledger marks its latest change to retention, or publication. Each notary stores that mark, and shows it to every coordinator once a second.
  A ledger whose history lacks the mark pauses as above. A count alone would not do, since new changes make it come again. A leader moves the clock only once every notary has spoken since its process started, or ten minutes after the first did.
  The store's forgotten jobs were no use as a witness: they show a restore only if a job was submitted since, and also one that the operator has dealt with.
- **Why the rest is open:** The only rule that covers every case would pause retention at every cold start, which breaks another promise. Hosts that start from snapshots of their disks, with the store on them, have the very bytes that they would have after a power cut at the snapshots' moment. So whatever they do in one case, they do in the other.
  After a power cut they must go on deleting: a grid of one host has a cold start at every restart, and would otherwise keep users' data, and fill its disks, until somebody noticed. The date does not tell the two apart either, since a power cut can last as long as a snapshot is old.
  Only the operator knows, and the runbook has them run `assay retention off` before they start the notaries. Ages do not grow while the grid is down, so each result has as long left as it had in the snapshot.
  A store that was not taken back is no witness either if no such notary ran for a second after the change, or if all of them stay away for those ten minutes. Waiting longer would let one dead notary stop expiry, and
  storing the mark before the change is confirmed would let it stop `retention off`. A wait of a few seconds before confirming would narrow that second, but not close it, and would slow every such command beside a dead notary. It was not built. A held-up command can still take effect before a witness has spoken, or if the restore forgot no such change.
- **Test:** `after_a_restore_nothing_expires_until_the_period_is_set_again`; `a_ledger_of_format_2_may_be_a_backup_so_nothing_expires_until_the_period_is_set_again`; `a_store_that_was_not_taken_back_stops_expiry_after_a_restore_of_the_ledgers_whole_disk`; `results_go_on_expiring_after_a_power_cut`.
  Expected to fail: `after_a_restore_of_a_whole_disk_nothing_expires_by_a_period_that_was_ended_since`, for that second; `after_a_restore_of_every_whole_disk_nothing_expires_by_a_period_that_was_ended_since`.
- **Cost:** Results outlast their period until the operator acts, also after the upgrade from 0.3.0. After a coordinator's start, ages stand still under its lead for a second, or for ten minutes if a notary is dead, and for as long as all are. The date in `job status` is that much too early.
  Each notary asks each coordinator once a second. Two commands, one question, one table, one small stored object and two fields of JSON are new.
