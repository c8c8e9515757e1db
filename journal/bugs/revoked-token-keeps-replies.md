# A revoked token kept its unread lists, and locked its successor out

- **Found by** an independent check of the fix for [unread-lists-exhaust-memory](unread-lists-exhaust-memory.md).
- **How it showed:** After its revocation, a token could still read the 160 MB of lists that it had asked for. A new token of the same name got 503 for a long list while those connections lasted.
- **Cause:** The connection held each reply whole, with its share of the budget, until it was read.
- **Fix:** A task hands the connection 64 KiB at a time, and drops the rest within a second of the revocation. The list of jobs, which is made as it is read, ends at its next piece.
  Its first form stopped counting a reply once the connection's buffer had it all, which an independent check found.
- **Test:** `revoking_a_token_ends_its_unread_lists_and_leaves_their_memory_to_its_successor`; `a_reply_is_counted_until_its_connection_has_let_go_of_every_chunk`.
- **Cost:** One more copy of each long reply. After a revocation, each connection keeps what it has buffered, up to half a megabyte, uncounted.
