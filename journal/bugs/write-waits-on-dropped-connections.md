# A write waits on a dropped connection

- **Status.** Open. It costs time, and nothing is lost.
- **Found by** mending [the same wait of a confirmation](confirmation-waits-on-dropped-connections.md).
- **How it shows:** A save that begins on connections which a firewall has dropped in silence, before a ping has timed out on one, fails after 30 s. It is then made again.
- **What we weighed:** Sending a slow write again would double traffic just when a link is full. Giving it up when a ping times out would fail the writes to a notary that is only paused.
  A cure must ask the other notary, on a new connection, whether the write has reached it. That is a new request between notaries.
- **Test:** `a_write_gets_past_connections_that_were_dropped_in_silence`, which is expected to fail.
