# The estimate of a job's end is often off by more than a quarter

**This breaks no promise.** An ETA is promised, and its accuracy is [only measured](../eta.md). No decision reads it.

- **Found by** real and simulated runs of large jobs.
- **How it shows,** simulated, from a third of the way on: in `tidewater 2` it is off by at most 14% of the job's time, and within a quarter of the time left for 57% of the run. In `tenth 1` it is off by up to 41% of the job's time, and nearly never within a quarter.
- **Cause:** not sought. It divides the work that is left by the recent pace, so it cannot know of lies that have yet to be found.
