# A stranger could fill a worker's connections

- **Found by** reading the documents' limits.
- **How it showed:** One address took all of a listener's connections with keys that cost nothing, and readers were told that the worker had too many.
- **Cause:** Finished connections went to whoever came first.
- **Fix:** A caller that has shown no capability loses its connection to one from an address that has fewer such. A reader at work never does.
- **What cannot be fixed:** With as many addresses as there are connections, 2,048 for a worker and 768 for a server, a flood looks like a crowd of newcomers, since nothing is known of a caller before its handshake and first request.
  Such an attacker can fill the line anyway. [The threat model](../../docs/threat-model.md#strangers-on-the-network) states it.
- **Test:** `a_stranger_who_takes_every_connection_keeps_no_reader_out_and_evicts_none`.
- **Cost:** None.
