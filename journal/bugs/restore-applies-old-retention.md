# A restored grid deleted results by its backup's retention period

**Part of this bug is open:** a restore from snapshots of whole disks.

- **Found by** reading the fix of [lone-coordinator-restore-erases-result](lone-coordinator-restore-erases-result.md).
- **How it showed:** The operator turned retention off after a backup. After the restore, results expired again.
- **Cause:** A ledger did not know that it had gone back in time.
- **Fix:** The first leader of a new [epoch](histories-look-alike.md) records it before it moves the clock. Nothing then expires until `assay retention set`, and the status says so. So all that notaries erase before they hear of [a second ledger](stays-out-obeys-deletions.md) is what an owner has deleted or cancelled, or the input of a job that has failed. No rule could keep that, short of erasing nothing while any coordinator is away.
  Nothing tells a backup of 0.3.0 from the ledger that was in use, so the migration from that release pauses retention too.
- **Why the rest is open:** The only rule that covers every case would pause retention at every cold start, which breaks another promise. Hosts that start from snapshots of their disks, with the store on them, have the very bytes that they would have after a power cut at the snapshots' moment. So whatever they do in one case, they do in the other.
  After a power cut they must go on deleting: a grid of one host has a cold start at every restart, and would otherwise keep users' data, and fill its disks, until somebody noticed. The date does not tell the two apart either, since a power cut can last as long as a snapshot is old.
  Only the operator knows, and the runbook has them run `assay retention off`. Ages do not grow while the grid is down, so each result has as long left as it had in the snapshot.
- **What could narrow it:** That argument fails if a bucket, or a notary's own host, was not taken back, as in the test below. Such a store could be a witness, but holds nothing yet that would do. Its forgotten jobs show a restore only if a job was
  submitted since, and stay until they are deleted, so they cannot tell a new restore from one that the operator has dealt with. The store would have to keep a count of the changes to retention and publication, and a ledger that knows of fewer would pause.
  That takes a new command, question and stored object, and would still miss what expires before a notary has spoken. It has been designed, and not built.
- **Test:** `after_a_restore_nothing_expires_until_the_period_is_set_again`; `a_ledger_of_format_2_may_be_a_backup_so_nothing_expires_until_the_period_is_set_again`. Expected to fail: `after_a_restore_of_a_whole_disk_nothing_expires_by_a_period_that_was_ended_since`.
- **Cost:** Results outlast their period until the operator acts, also after the upgrade from 0.3.0. One command, one table and two fields of JSON are new.
