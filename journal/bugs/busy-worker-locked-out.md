# A busy worker could never join again

- **Found by** an independent search for stalls on real processes.
- **How it showed:** A worker with 8,192 graph tasks and 48 reducers lost its session. It was then dropped 45 times in 421 s, while `job explain` said that no worker was online.
- **Cause:** A coordinator refuses an inventory of over 8,192 attempts. The scheduler kept each pool within that, but not their sum. Only a coordinator ends attempts, so the list never shrank.
- **Fix:** A runner gives up its latest attempts until its inventory fits. The leader finds them missing, and assigns them again. A cap in the scheduler would have missed audits, rescues, prefetches and ends that are still on their way.
- **Test:** `a_runner_with_more_attempts_than_an_inventory_may_list_gives_up_the_latest`.
- **Cost:** Those attempts count as the worker's failures.
