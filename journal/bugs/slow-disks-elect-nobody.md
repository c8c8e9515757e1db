# With one slow disk among three, a leader that restarted was never replaced

- **Found by** an independent check of the ledger.
- **How it showed:** One follower's syncs took 2 s. After the leader had restarted, nobody was elected for as long as it was watched.
- **Cause:** A vote is synced before it is answered, but requests for votes, election timers, a new leader's wait for a majority and admissions all had fixed timeouts.
- **Fix:** Each member times its syncs, and tells the others in its answers to [probes](unreachable-leader.md). From 200 ms up to 5 s, calls to it wait for three syncs more, and after a vote no timer runs until the election has had time for its syncs. A member with a slow disk lets the others campaign first, and does not shrink its log's file, which takes many syncs, for a little room.
- **Test:** `slow_disks_elect_a_leader_and_let_the_old_one_back_in`.
- **Cost:** None while syncs take under 200 ms. With syncs of 2 s, all three are back after 11 to 18 s of virtual time.
