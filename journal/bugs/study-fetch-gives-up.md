# `study fetch` gave up in an outage after it had begun

- **Found by** an independent check of release 0.9.0.
- **How it showed:** The coordinators were paused for 20 s, and it exited with 1.
- **Cause:** Each sample was a fetch of its own, whose first requests do not wait.
- **Fix:** Once a sample has come, the others wait for the grid.
- **Test:** `a_studys_fetch_that_has_begun_outlasts_an_outage`.
- **Cost:** None.
