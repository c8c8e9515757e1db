# A job from 0.4.0 fails when other files fill the disk

- **Found by** an independent check of restores and upgrades.
- **How it showed:** It failed for want of room, where a job of the new release waits. Its input was kept.
- **Cause:** The migration runs before any disk is measured, so nothing can show that the stores have shrunk since the job's claim.
- **Fix:** With no measure from its time, any other program's file may be newer than the job. So in format 6 it waits if its result would fit disks that had none. Our first fix [let it wait in any case](upgraded-job-shuts-the-door.md).
- **Test:** `a_job_from_before_any_measure_waits_for_a_full_disk_unless_an_empty_one_is_too_small`.
- **Cost:** Until `assay cluster activate` the job still fails, and keeps its input.
