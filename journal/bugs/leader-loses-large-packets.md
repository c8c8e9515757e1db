# A leader whose large packets were lost stayed leader, and no job ended

- **Found by** an independent check of the ledger.
- **How it showed:** Behind an MTU black hole, heartbeats passed and assignments did not. All three coordinators said "ready".
- **Cause:** Heartbeats fit into one small packet, and nothing else counted.
- **Fix:** The [probes](unreachable-leader.md) to and from the leader carry 9 KiB each way, which is more than a jumbo frame.
- **Test:** `a_leader_whose_large_packets_are_lost_makes_way`; `so_does_one_whose_line_loses_only_jumbo_frames`.
- **Cost:** About 37 KB a second between the leader and each follower.
