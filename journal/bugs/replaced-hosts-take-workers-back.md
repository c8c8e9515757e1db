# The thief of two replaced hosts took a worker that knew their successors

- **Found by** an independent check of the fix of [break-in-outlasts-rotation](break-in-outlasts-rotation.md), which caused it.
- **How it showed:** After all that the guide says to do, a restarted worker left the operator's grid for one that ran two old coordinators of its invitation at their old addresses.
- **Cause:** The worker believed most coordinators of its invitation for ever, even when it knew that they had left.
- **Fix:** It keeps a list of the coordinators that it trusts, in the file `trusted-coordinators`. Told of others, it asks those on the list within seconds. If most agree on a roster, that
  becomes the list. If not, what it was told does. So a host that has left has no say any more.
- **Test:** `replaced_hosts_do_not_take_back_a_worker_that_knows_their_successors`.
- **Cost:** A part of the earlier fix is undone: a worker that a thief misleads while most coordinators are silent stayed misled, until [revocations](restart-confirms-thief.md) took the place of that rule.
  At a change of coordinators each worker asks every one of them, and then every five minutes until most have the change.
