# Jobs were thought to wait for new hosts, and for a leader with closed ports

- **Found by** reading the guides.
- **How it showed:** Neither shows. With the leader's ports 443 and 7400 closed, clients and workers use the other coordinators, which reach it on their own port. In a grid of three that is growing to five, a running job ends before either new host is installed.
- **Cause:** The status called a restarted notary [not ready](notaries-written-off.md) meanwhile, though it worked.
- **Fix:** That status is mended. A leader with closed ports need not be replaced. A grid of one still pauses from its install until the new hosts are up, as its guide says: it cannot tell its own disk from a backup of the days when it was alone. Installing the new hosts first was tried. Their notaries are then turned away, and their coordinators advise formatting.
- **Test:** `jobs_go_on_beside_a_leader_with_closed_ports_and_while_hosts_are_added`.
- **Cost:** None.
