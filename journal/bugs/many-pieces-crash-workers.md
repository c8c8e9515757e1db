# One tiny job with 65,536 reducers put every worker into a loop of restarts

- **Found by** an independent check of the ledger.
- **How it showed:** With `--mappers 2000 --reducers 65536`, workers passed their memory limit, loaded the same outputs again, and passed it again.
- **Cause:** Nothing bounded the pieces of a shuffle, and [a worker did not count them](wide-shuffle-restarts-workers.md).
- **Fix:** A job may have 64 million pieces, three times the most that the planner makes. Their sums are bounded too.
- **Test:** `a_shuffle_may_have_more_pieces_than_the_planner_makes_but_not_any_number`.
- **Cost:** Wider shuffles are refused.
