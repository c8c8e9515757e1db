# The runbook's "one host at a time" stopped a grid of five with two dead hosts

- **Found by** an independent check of the fix for [replaced-host-splits-grid](replaced-host-splits-grid.md).
- **How it showed:** One of the two was replaced. The first install left two active members, which waited for the other dead host.
- **Cause:** A sentence that the fix had added to the runbook, and meant for hosts that still run.
- **Fix:** The runbook says to replace every dead host before installing anything.
- **Test:** `five_hosts_lose_two_disks_at_once_and_then_two_whole_hosts` takes those steps. No test reads the sentence.
- **Cost:** None.
