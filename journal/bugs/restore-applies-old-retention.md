# A restored grid deleted results by its backup's retention period

- **Found by** reading the fix of [lone-coordinator-restore-erases-result](lone-coordinator-restore-erases-result.md).
- **How it showed:** The operator turned retention off after a backup. After the restore, results expired again.
- **Cause:** A ledger did not know that it had gone back in time.
- **First fix:** Retention paused when the coordinators found their files to be copies. For snapshots, each notary stored a mark of the latest change to retention, and showed it to every coordinator once a second. A leader's clock stood until all had spoken, or for ten minutes.
  That failed if the stores were on the snapshots too, or had not heard of the change. We had ruled out pausing at every cold start, in order to keep expiry going after a power cut.
- **Fix:** That promise is given up. [No order to destroy outlives a cold start](../cold-starts.md), and the marks are gone.
- **Test:** `after_a_restore_of_a_whole_disk_nothing_expires_by_a_period_that_was_ended_since`; `after_a_restore_of_every_whole_disk_nothing_expires_by_a_period_that_was_ended_since`; `after_a_restore_nothing_expires_until_the_ledger_is_confirmed`.
  `after_a_power_cut_results_expire_once_the_ledger_is_confirmed_and_not_before` replaces the test of the old promise.
- **Cost:** After a power cut, results and uploads outlast their time until the operator confirms.
