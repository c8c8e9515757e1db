# `worker stop` could leave a worker running

- **Found by** an independent check of volunteers' PCs.
- **How it showed:** After two `worker start` at once, `worker stop` succeeded while a worker ran on, or never ended.
- **Cause:** The second daemon waited for the folder, got it when the first had stopped, and cleared the request to stop. A restart for an update or for memory does the same.
- **Fix:** The command repeats its request while any daemon runs, and ends once none has run for as long as one would wait. So do `leave` and `uninstall`.
- **Test:** `stop_ends_both_of_two_workers_that_were_started_together`.
- **Cost:** Those commands take about a second longer. A worker that is started in that second is stopped too.
