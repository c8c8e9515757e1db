# A backup from before the grid grew did not take the grid back

**This bug is open.**

- **Found by** an independent check of the operator's tools.
- **How it showed:** The two newer hosts had no file, and were started as they were. Their ledger won, and named a result whose files the restored disks lacked.
- **Cause:** The runbook had no step for a host without a file. To Raft, the others were old disks, which catch up.
- **Fix:** The runbook moves those hosts' folders away too. No rule can replace that step. A grid that has grown from one host to three, and whose first host is restored, has the same disks whether its operator wants the backup's day back, or has only lost that host's disk.
  In the second case it must catch up by itself, and lose nothing that was acknowledged. So it does that in the first case too. That is the lesser harm: the backup's files are untouched, the status names what is lost, and the restore can be made again.
- **Test:** Expected to fail: `a_backup_from_before_it_grew_takes_the_cluster_back_beside_newer_disks`. `a_backup_from_when_it_was_alone_does_not_elect_itself` demands the opposite of the same disks.
- **Cost:** None.
