# A backup from before the grid grew did not take the grid back

**Part of this bug is open:** the restored hosts are no majority, or are on snapshots of whole disks.

- **Found by** an independent check of the operator's tools.
- **How it showed:** The two newer hosts had no file, and were started as they were. Their ledger won, and named a result whose files the restored disks lacked.
- **Cause:** The runbook had no step for a host without a file. To Raft, the others were old disks, which catch up.
- **Fix:** The runbook moves those hosts' folders away too. If that is forgotten, and most disks are restored, as three of five, the coordinators wait. The status names the members that the backup does not know and whose logs are newer, and gives both ways on.
  The grid must not choose: the backup would erase acknowledged jobs, and the newer ledger may name files that only the restored hosts had. Backups of different days are not stopped, since all of those disks are copies. A ledger of 0.3.0 cannot show that it is a copy, and counts as one here.
- **Why the rest is open:** If the restored hosts are a minority, as one of three, the disks are the same whether the operator wants the backup's day back, or has only lost those hosts' disks. In the second case they must catch up by themselves, and lose nothing. So they do in the first.
  A flag or a tool by which the operator says what is meant would only be another step of the runbook, and whoever skips one skips the other. Asking whenever such a backup is found would stop the restore of one host.
  Snapshots of whole disks do not show that they are restored. They look like hosts that have only fallen behind, and so catch up.
  The grid then goes on as after the loss of those disks. The backup's files are untouched, and the restore can be made again.
- **Test:** `a_restore_of_most_members_waits_until_those_that_came_later_are_emptied`; `a_force_keeps_the_log_of_the_members_that_came_after_the_backup`; `disks_of_release_0_3_count_as_a_restore_only_beside_newer_members`.
  Expected to fail: `a_backup_from_before_it_grew_takes_the_cluster_back_beside_newer_disks`. `a_backup_from_when_it_was_alone_does_not_elect_itself` demands the opposite of the same disks.
- **Cost:** An operator who has lost most disks, restores them from before the grid grew, and wants the newer ledger, must run `assay cluster recover`.
