# A seal waited on a dropped connection

- **Found by** an independent record of clients' requests.
- **How it showed:** A job stood for 30.3 s after the connections between hosts had been dropped in silence. Both other notaries answered pings for most of that time, and `job explain` named two workers.
  The same logs show a cut-off notary that withdraws and rejoins four times a second. We have not looked into that.
- **Cause:** A slow `GET` to another notary was [sent again on a new connection](fetch-waits-on-dropped-connections.md). A `HEAD`, which confirms a copy, was not. The logs do not say which kind of request it was.
- **Fix:** A slow `HEAD` is sent again too. We had feared reading a large object twice, but only one request at a time is repeated, and it follows the first through the page cache.
  A ping that times out also discards all kept connections. We had hoped that this alone would do, but a ping says nothing of the connection that another request occupies. So [a write that is under way still waits](write-waits-on-dropped-connections.md).
- **Test:** `a_confirmation_gets_past_connections_that_were_dropped_in_silence`.
- **Cost:** A confirmation that takes over 1.5 s may be hashed twice.
