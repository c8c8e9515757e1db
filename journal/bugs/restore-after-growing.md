# A backup from before the grid grew did not take the grid back

- **Found by** an independent check of the operator's tools.
- **How it showed:** The two newer hosts had no file, and were started as they were. Their ledger won, and named a result whose files the restored disks lacked.
- **Cause:** The runbook had no step for a host without a file. To Raft, the others were old disks, which catch up.
- **Fix:** The runbook moves those hosts' folders away too. The program cannot decide that: preferring the older ledger would lose what was acknowledged whenever disks are restored by mistake.
- **Test:** None of its own: the grid is then one with two empty disks, as in `five_hosts_lose_two_disks_at_once_and_then_two_whole_hosts`.
- **Cost:** None.
