# A fetch gave up while a grid waited for its last host

- **Found by** an independent attack on the fixes for 0.6.0.
- **How it showed:** All three hosts lost power, and one came back 30 s after the others.
- **Cause:** [The wait for an outage](fetch-discards-all-at-short-outage.md) ended once any notary answered, even if that one had not heard from a coordinator.
- **Fix:** The grid also counts as down while every notary that is up is still starting, or the coordinators have no majority. Waiting until a notary is ready was weighed, but one that lacks a lost file may never be.
- **Test:** `a_fetch_that_has_begun_waits_for_notaries_that_are_starting`.
- **Cost:** None.
