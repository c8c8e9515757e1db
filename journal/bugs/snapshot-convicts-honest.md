# After snapshots of whole disks were put back, an honest volunteer was convicted

- **Found by** reading, after [stale-tally-passes-lie](stale-tally-passes-lie.md), and on real processes by an independent check of that fix.
- **How it showed:** The snapshots reopened an upload, which was planned again for another fleet. A PC that had slept meanwhile brought its answer for the first plan, and was convicted.
- **Cause:** A leader took over the attempts of every term in its log and epoch. A snapshot cannot be told from the disk, so it begins no epoch.
- **Fix:** An attempt's capability names its plan, and a leader takes over no attempt for another.
- **Test:** `a_new_leader_adopts_no_attempt_for_another_closing_of_the_upload`.
- **Cost:** 8 bytes in each assignment and capability of protocol 7, and a hash of the pipeline for each.
