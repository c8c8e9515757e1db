# With no majority, a coordinator that had missed a rotation took the old root token

- **Found by** reading the fix of [old-root-token-host](old-root-token-host.md).
- **How it showed:** A host that booted from an older image gave the grid's status to the replaced token, and would let it force a recovery.
- **Cause:** Those two requests must work without a majority, and only the majority's ledger knew that the token was replaced.
- **Fix:** The coordinator first asks every peer that answers, and one that knows of the rotation is enough. So a force, which needs most coordinators to answer, is refused unless all of those missed it.
- **What cannot be fixed:** A host that reaches nobody who knows still gives its status to the old token. Its disk, its settings and all that it hears are the same as if there had been no rotation,
  and then the operator needs that answer to see what the grid waits for. The answer has the hosts' names and states, which the roster and `/healthz` give to anybody, and no job or account.
  So this case **still shows**, and its script was deleted for that reason and not because it passes: to refuse here, a lone host would have to refuse the current token too, in every outage.
  The same holds for a forced recovery if most coordinators missed the rotation and reach none that did not. Install a new root token on most hosts, and that cannot happen but from old images.
- **Test:** `with_no_majority_one_peer_is_enough_to_end_an_old_root_token`.
- **Cost:** With no majority, a silent peer delays the status or a force by 2 s. At first the status waited for 0.3 s, which was too short for a distant peer.
