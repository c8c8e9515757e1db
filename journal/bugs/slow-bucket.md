# With a bucket behind a slow line, an upload never got anywhere

- **Found by** an independent check of the core.
- **How it showed:** At 8 Mbit/s, 496 MB were sent and 25 MB saved in nine minutes, for a job of 143 MB.
- **Cause:** The HTTP client's timeout on silence runs from the start of a request, so it was a deadline of 30 s on each write. Writes that shared the line passed it together, and began again.
- **Fix:** A write is given up only when its body has stopped leaving. Nothing else that sends a long body uses that timeout.
- **Test:** `a_write_is_not_cut_while_its_bytes_flow`; `a_write_that_is_taken_and_never_answered_is_sent_again`.
- **Cost:** A write that stalls is waited for 30 s more than it had run. What fits in the buffers shows no progress, which took [a second fix](slow-bucket-small-writes.md).
