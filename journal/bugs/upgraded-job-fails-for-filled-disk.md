# A job from 0.4.0 fails when other files fill the disk

- **Found by** an independent check of restores and upgrades.
- **How it showed:** It failed for want of room, where a job of the new release waits. Its input was kept.
- **Cause:** The migration runs before any disk is measured, so nothing can show that the stores have shrunk since the job's claim.
- **Fix:** **Open.** None has been built. A migrated job should wait.
- **Test:** [`upgraded-job-fails-for-filled-disk`](../../tests/known-bugs/upgraded-job-fails-for-filled-disk), which is expected to fail.
