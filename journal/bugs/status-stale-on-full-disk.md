# On a full disk, `worker status` printed an old status as the present one

- **Found by** an independent check of the edges.
- **How it showed:** a worker that had been resumed still said that it was paused.
- **Cause:** the daemon marked the request as answered although it could not write the answer.
- **Fix:** it removes the old status first, so the command fails, and asks whether the disk is full.
- **Test:** `a_worker_that_cannot_write_its_status_does_not_answer_with_an_old_one`.
- **Cost:** none.
