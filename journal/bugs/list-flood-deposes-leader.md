# Many `job list` requests at once cost the grid its leader

- **Found by** an independent check of the ledger.
- **How it showed:** 100 connections listed 10,000 jobs over and over. The leader grew to 1.4 GB, and was deposed.
- **Cause:** The API ran on Raft's threads, and built each list whole without yielding.
- **Fix:** The API's port has threads of its own. A list of jobs is made a hundred at a time, as it is read.
- **Test:** `an_api_with_a_port_of_its_own_does_not_run_on_rafts_threads`, `a_long_list_of_jobs_is_whole_and_in_order_and_is_sent_as_it_is_made`.
- **Cost:** Four threads. A long list's later statuses may be newer than its first. Other lists are built whole, [within a budget](unread-lists-exhaust-memory.md).
