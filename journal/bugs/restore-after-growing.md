# A backup from before the grid grew did not take the grid back

- **Found by** an independent check of the operator's tools.
- **How it showed:** The two newer hosts had no file, and were started as they were. Their ledger won, and named a result whose files the restored disks lacked.
- **Cause:** The runbook had no step for a host without a file. To Raft, the others were old disks, which catch up.
- **First fix:** The runbook moves those hosts' folders away too. If that is forgotten, and most disks are restored, as three of five, the coordinators wait. The status names the members that the backup does not know and whose logs are newer, and gives both ways on.
  The grid must not choose: the backup would erase acknowledged jobs, and the newer ledger may name files that only the restored hosts had. Backups of different days are not stopped, since all of those disks are copies. A ledger of 0.3.0 cannot show that it is a copy, and counts as one here.
- **Fix:** That left the case in which the restored hosts are a minority. We had argued that a flag would be skipped like any other step. It cannot be, if no backup starts without it: [a whole restore begins a new incarnation](../incarnations.md).
  Snapshots of whole disks still look like hosts that have fallen behind, and catch up. That is a stated limit.
- **Test:** `a_restore_of_most_members_waits_until_those_that_came_later_are_emptied`; `a_force_keeps_the_log_of_the_members_that_came_after_the_backup`; `disks_of_release_0_3_count_as_a_restore_only_beside_newer_members`.
  `a_backup_from_before_it_grew_takes_the_cluster_back_beside_newer_disks`; `hosts_that_a_whole_restore_leaves_out_do_not_undo_it`.
- **Cost:** An operator who has lost most disks, restores them from before the grid grew, and wants the newer ledger, must run `assay cluster recover`.
