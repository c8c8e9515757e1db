# Lists that were never read could fill a coordinator's memory

- **Found by** an independent check of the fix for [list-flood-deposes-leader](list-flood-deposes-leader.md), by reading.
- **How it showed:** A token that may only read asked 100 times for a list of 60,000 accounts, and read none. The coordinator kept each, about 10 MB. A port has 768 connections.
- **Cause:** The lists of accounts, workers, convictions, quotas, tokens and invitations are built whole, and nothing bounded their sum.
- **Fix:** Every reply over 64 KiB that is built whole for a token is counted until it is sent, by the rule for [requests](request-bodies-unbounded.md), in a budget of its own (`coordinator/http/bodies`). Each name may have one reply of any length.
- **Test:** `long_lists_that_are_never_read_hold_bounded_memory_and_keep_nobody_else_out`.
- **Cost:** A name with 160 MiB of replies under way gets 503 for a further long one. That reply is built before it is refused, so a flood still takes the time of the API's threads.
