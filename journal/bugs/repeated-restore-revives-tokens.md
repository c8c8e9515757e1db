# Restoring a cold backup twice revived a revoked token

- **Found by** an independent attack on the fixes for 0.6.0.
- **How it showed:** The same whole restore was run twice before any start.
- **Cause:** A cold backup has its own old list of [revocations](../revocations.md). The second restore put that over the list that the first had set aside.
- **Fix:** A list that is set aside stays until it has been logged.
- **Test:** `a_repeated_restore_keeps_the_list_from_before_the_first`.
- **Cost:** None.
