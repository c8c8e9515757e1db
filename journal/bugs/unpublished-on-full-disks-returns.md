# A result that was unpublished on full disks was public again after a restore

- **Found by** an independent check.
- **How it showed:** `job unpublish` succeeded although no coordinator could write its list.
- **Cause:** The wait for a majority's lists reported no failure, and counted the coordinator's own without looking.
- **Fix:** The command fails, and says that it has taken effect but would not outlast a restore. Revocations and suspensions do the same.
- **Test:** `a_withdrawal_fails_until_a_majority_has_recorded_it_for_a_restore`.
- **Cost:** Such a command must be run again once there is room. A host of 0.8.0 cannot be asked, and counts as having saved its list: without that, no revocation succeeded beside such hosts.
