# Later jobs starved one whose mappers fitted on no worker

- **Found by** an independent search for stalls, which saw one wait of 90 s.
- **How it showed:** In the simulator, beside a stream of small jobs, the oldest had run no task after 20 minutes.
- **Cause:** Such a job goes to the back, so that it blocks nobody. But its tasks reached a notary only by failing on a worker, and it got no worker while others needed the disks.
- **Fix:** While it waits there, each notary runs one of its mappers at a time. When all have run, it has its place again. Giving it its place back after a time would have idled the workers while notaries mapped.
- **Test:** `a_stream_of_later_jobs_does_not_starve_one_whose_mappers_fit_on_no_worker`.
- **Cost:** Notaries may run a mapper that would just have fitted on the largest disk.
