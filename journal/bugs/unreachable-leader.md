# A leader that nobody could connect to stayed leader, and the grid stopped

- **Found by** an independent check of the ledger.
- **How it showed:** A firewall dropped the leader's incoming connections. The other two answered every request with "no majority", said "ready", and held no election.
- **Cause:** Only heartbeats decided who leads, and they travel on connections that the leader dials. Requests go the other way.
- **Fix:** Every member probes every other once a second, and says whom it cannot reach. A leader resigns, and does not campaign for 15 s, once a majority that takes its heartbeats has been unable to exchange probes with it for 4 s. A follower that cannot call its leader is not ready.
- **Test:** `a_leader_that_nobody_can_dial_makes_way`; `a_follower_that_cannot_call_its_leader_says_so_and_deposes_nobody`.
- **Cost:** A call a second between each two coordinators. The grid still pauses for about 8 s. Only the coordinators' own port is probed: if just the clients' or workers' port is closed, those go through another coordinator.
