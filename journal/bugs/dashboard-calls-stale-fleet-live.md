# After a leader died, the dashboard called an empty fleet live

- **Found by** an independent check of the web pages.
- **How it showed:** For 10 s it showed the dead leader and no workers. A dead node then stayed "unknown".
- **Cause:** A coordinator without a leader reports zeros. The next request waited for the election, and the page then paused for twenty times that long.
- **Fix:** Without a leader's report the page shows no figures, and says why. After a slow round it reads the fleet again, and it pauses by the quicker of its last two rounds. A node that the leader lacks is "unreachable".
- **Test:** `figures_from_before_a_slow_reply_are_not_called_live`; `a_dead_node_is_unreachable_and_no_fleet_is_shown_without_a_leader`.
- **Cost:** One more request in a slow round.
