# One token could fill a coordinator's memory with unfinished requests

- **Found by** an independent check of the grid's edges.
- **How it showed:** 16 connections each sent 120 MiB and stopped. The coordinator held 2 GB, also after the token was revoked.
- **Cause:** Each body was bounded, but not their sum or their time.
- **Fix:** Bodies over 64 KiB share 480 MiB, of which one submitter may have a third (`coordinator/http/bodies`). A body is dropped after 30 s of silence, or at its next bytes once its token is revoked.
- **Test:** `one_submitters_unfinished_requests_hold_bounded_memory_and_keep_nobody_else_out`.
- **Cost:** A submitter's second very long request gets 503 while the first is under way, and is sent again.
