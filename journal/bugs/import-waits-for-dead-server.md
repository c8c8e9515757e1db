# An import waited for ever for a server that stayed down

- **Found by** an independent reading of 0.6.0.
- **How it showed:** By the code: a bucket that keeps answering 503, or a server that refuses HEAD and answers 5xx, once it had sent something.
- **Cause:** The client took the server's outage for one of the grid, which it waits out.
- **Fix:** It stops after three days without progress, as it does for a busy archive. Its saved parts are kept.
- **Test:** `a_files_server_is_waited_for_three_days_and_the_grid_for_longer`.
- **Cost:** None.
