# A job from 0.4.0 fails when other files fill the disk

- **Found by** an independent check of restores and upgrades.
- **How it showed:** It failed for want of room, where a job of the new release waits. Its input was kept.
- **Cause:** The migration runs before any disk is measured, so nothing can show that the stores have shrunk since the job's claim.
- **Fix:** With no measure from its time, nothing shows that the stores have not shrunk, so in format 6 the job waits. Formats 4 and 5 must replay as they did, so there the coordinator refuses the room without logging that.
- **Test:** `a_job_from_before_any_measure_waits_for_a_full_disk_in_every_format`.
- **Cost:** Such a job also waits for the operator if its result can never fit.
