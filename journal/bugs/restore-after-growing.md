# A backup from before the grid grew did not take the grid back

**This bug is open.**

- **Found by** an independent check of the operator's tools.
- **How it showed:** The two newer hosts had no file, and were started as they were. Their ledger won, and named a result whose files the restored disks lacked.
- **Cause:** The runbook had no step for a host without a file. To Raft, the others were old disks, which catch up.
- **Fix:** The runbook moves those hosts' folders away too. No rule can replace that step.
- **Why it is open:** The grid does notice that some disks have gone back. What it lacks is what its operator meant, and no witness can supply that.
  - *If the restored hosts are a minority,* as one of three, the disks are the same whether the operator wants the backup's day back, or has only lost those hosts' disks. In the second case they must catch up by themselves, and lose nothing. So they do in the first.
  - *If they are most,* as three of five, nothing is promised for the second case, so the grid could stop and ask. But it must not choose the backup, which would erase acknowledged jobs that the newer disks still have. And asking would also stop
    every restore from backups of different days, in which the newest ledger now wins by itself. That would only turn the mistake into an outage, and was not built.

  Going on with the newer ledger is the lesser harm: the backup's files are untouched, the status names what is lost, and the restore can be made again.
- **Test:** Expected to fail: `a_backup_from_before_it_grew_takes_the_cluster_back_beside_newer_disks`. `a_backup_from_when_it_was_alone_does_not_elect_itself` demands the opposite of the same disks.
- **Cost:** None.
