# `cluster status` gave a stale coordinator's figures as the grid's

- **Found by** an independent check of full disks.
- **How it showed:** The first coordinator could not catch up. While the others ran jobs, the status said "Format 2 is active", with nothing kept and no workers.
- **Cause:** The status is answered without a majority, on purpose. Nothing said when it was, so the client took the first answer.
- **Fix:** A coordinator that is not ready marks its answer `stale`. The client then asks the others, if any is ready. If it gets no better answer, it shows the nodes and says that the figures are unknown.
- **Test:** `the_status_is_that_of_a_coordinator_which_is_ready_or_else_gives_no_figures`.
- **Cost:** One more round of requests for each stale coordinator that is asked.
