# A fetch took 30 s after the notaries' connections had been dropped in silence

- **Found by** an independent check that dropped the packets of every established connection, as a firewall does that loses its state.
- **How it showed:** New connections worked, but a new `job fetch` took 30 s. It takes more than three notaries, and connections that were used in the 15 s before.
- **Cause:** A notary asked a file's owners over connections that it had kept. Pings had moved to new ones, so no owner seemed silent, and each request waited out its lease.
- **Fix:** A read that has no answer after 1.5 s is also sent over a new connection, one at a time for each notary. If that is answered first, the kept connections are given up, and the other slow reads are sent again.
- **Elsewhere:** Pings, Raft's calls and questions to coordinators give up within seconds. A write, a confirmation or a listing may be slow for good reasons, and is not sent twice. It still has the lease of 30 s, and other notaries are asked meanwhile.
- **Test:** `a_read_gets_past_connections_that_were_dropped_in_silence`.
- **Cost:** A notary that is slow to answer a read gets it twice, with one more handshake. Sending every slow read twice was tried, and doubled the requests to an overloaded store.
