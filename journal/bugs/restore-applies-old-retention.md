# A restored grid deleted results by its backup's retention period

- **Found by** reading the fix of [lone-coordinator-restore-erases-result](lone-coordinator-restore-erases-result.md).
- **How it showed:** The operator turned retention off after a backup. After the restore, results expired again.
- **Cause:** A ledger did not know that it had gone back in time.
- **Fix:** The first leader of a new [epoch](histories-look-alike.md) records it before it moves the clock. Nothing then expires until `assay retention set`, and the status says so. So all that notaries erase before they hear of [a second ledger](stays-out-obeys-deletions.md) is what an owner has deleted or cancelled, or the input of a job that has failed. No rule could keep that, short of erasing nothing while any coordinator is away.
- **Test:** `after_a_restore_nothing_expires_until_the_period_is_set_again`.
- **Cost:** Results outlast their period until the operator acts. One command, one table and two fields of JSON are new.
