# The newest backup's ledger was overwritten in silence if its host started last

- **Found by** an independent check of the operator's tools.
- **How it showed:** Five hosts were restored, and four went on from older backups. The fifth took their ledger, kept no copy of its own, and was "ready".
- **Cause:** A fork was noticed only from single positions, and none contradicts a log that is ahead in both term and index. A restarted member also took all that followed its snapshot for uncommitted.
- **Fix:** Snapshots keep the history that led to them, and the log's file records how far it has been applied. Admissions and snapshots come with the leader's history, and a member that is not in it keeps its files and stays out.
- **Test:** `a_member_keeps_what_the_others_lost_however_far_they_have_gone_on`; `snapshots_that_have_no_history_are_still_read_and_agree`.
- **Cost:** One more sync when the log falls idle. The operator must move the folder of a host that used to rejoin by itself. A snapshot of 0.3.0 has no history, so what came before it cannot be compared, and a crash forgets that the last two seconds' entries were applied.
