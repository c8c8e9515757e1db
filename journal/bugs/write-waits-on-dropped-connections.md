# A write waited on a dropped connection

- **Found by** mending [the same wait of a confirmation](confirmation-waits-on-dropped-connections.md).
- **How it showed:** A save that began on connections which a firewall had dropped in silence, before a ping had timed out on one, failed after 30 s. It was then made again.
- **Cause:** A write that is lost looks like one on a full link.
- **Fix:** After 3 s the writer asks the other notary, on a new connection, whether the write is under way there. If it twice says no, the write is sent once more, on a new connection.
  Sending every slow write again would double traffic just when a link is full. Giving it up when a ping times out would fail the writes to a notary that is only paused.
- **Test:** `a_write_gets_past_connections_that_were_dropped_in_silence`.
- **Cost:** One handshake for each write that takes over 3 s, one at a time. A connection that is dropped later than that still costs 30 s, and so does one to an earlier release, which does not know the question.
