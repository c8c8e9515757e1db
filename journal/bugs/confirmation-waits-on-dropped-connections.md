# A seal waits on a dropped connection

- **Status.** Open. It costs time, and nothing is lost.
- **Found by** an independent record of clients' requests, in which a job stood for 30.3 s after the connections between hosts had been dropped in silence. Its limit is 30.
  Both other notaries answered pings for most of that time, and `job explain` named two workers.
- **Likely cause.** A slow `GET` to another notary is [sent again on a new connection](fetch-waits-on-dropped-connections.md). A `HEAD`, which confirms a copy, is not, and so waits for a lease (`store/src/peer.rs`).
  The test shows that gap. The logs do not say which kind of request it was, and a `PUT` is not sent again either.
- **A cure** would replace all kept connections when a ping fails on one and succeeds on a new one. That covers every kind of request, and the rule for `GET` could go.
  Sending a `HEAD` twice would read a large object twice.
- **Test.** `a_confirmation_gets_past_connections_that_were_dropped_in_silence`, which is expected to fail.

The same logs show a cut-off notary that withdraws and rejoins four times a second. We have not looked into that.
