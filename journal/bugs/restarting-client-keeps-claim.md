# A client that restarted every minute kept all others out

- **Found by** an independent record of clients' requests, as a lead.
- **How it showed:** No upload was admitted for three minutes, with no job running. The ledger alone shows the same.
- **Cause:** An idle upload loses its claim after a minute, and opening it again counted as activity.
- **Fix:** Only a new part renews a claim. An upload that has lost its claim queues behind those that wait. See [the queue](../door-queue.md).
- **Test:** `a_client_that_keeps_restarting_and_sends_nothing_keeps_nobody_out`, which also shows the bug in format 5.
- **Cost:** It needs format 6.
