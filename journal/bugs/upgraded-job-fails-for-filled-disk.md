# A job from 0.4.0 fails when other files fill the disk

- **Found by** an independent check of restores and upgrades.
- **How it showed:** It failed for want of room, where a job of the new release waits. Its input was kept.
- **Cause:** The migration runs before any disk is measured, so nothing can show that the stores have shrunk since the job's claim.
- **Fix:** With no measure from its time, any other program's file may be newer than the job. So in format 6 it waits if its result would fit disks that had none. Our first fix [let it wait in any case](upgraded-job-shuts-the-door.md).
- **Test:** `a_job_from_before_any_measure_waits_for_a_full_disk_unless_an_empty_one_is_too_small`.
- **Cost:** Until `assay cluster activate` the job still fails, and keeps its input.

## Why it stays until activation

Until then the ledger is in format 4, which hosts of 0.5.0 and 0.6.0 may be replaying. There are three ways to treat the job's request for room, and none works.

| Way | Why not |
|---|---|
| Log it | Format 4 fails a job that lacks room and has no measure from its time. No command of that format gives it one, and a replica that did otherwise would diverge. |
| Keep it out of the log | [We built that](upgraded-job-shuts-the-door.md). The ledger then does not know that the job lacks room, so cancelling it deleted its input. |
| Activate format 6 unasked | That shuts out any host of an earlier release, and cannot be undone. |

So the changelog says to activate as soon as the hosts are up. The script does not, and is expected to fail.
