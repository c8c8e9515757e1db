# Thousands of downloads crowded the sessions off a site's link

- **Found by** [a run of 2 TB](../runs/first-users-terms.md#2-tb-it-collapsed) on many machines.
- **How it showed:** 2,500 mappers turned to the notaries at once, workers lost their sessions, and the job collapsed.
- **Cause:** A notary passed what one reader could not take to the next, so on a full link every request began.
- **Fix:** A download needs one of a few [places](../download-places.md).
- **Test:** `a_crowd_of_readers_begins_a_few_at_a_time_and_the_rest_are_told_that_they_are_queued`.
