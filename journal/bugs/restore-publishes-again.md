# A whole restore made an unpublished result public again

- **Found by** an independent check of the operator's tools in 0.6.0, by reading. Our test then showed it.
- **How it showed:** A result that had been unpublished since the backup had its public page again, as soon as the grid was up.
- **Cause:** The restored ledger had the publication. The manual left that to the operator, who may not know what owners have unpublished.
- **Fix:** [The list of revocations](../revocations.md) also names each result that a coordinator has seen unpublished. Listing those that are published was weighed, but a stale list would then let a cited result expire.
- **Test:** `a_result_that_was_unpublished_stays_so_after_a_whole_restore_unless_it_was_published_again`.
- **Cost:** What was unpublished before the upgrade is not on the list.
