# Draining hosts could leave one voter, whose lost disk ended the grid for good

- **Found by** an independent check of the operator's tools.
- **How it showed:** `add-host` and `drain-host` were both run before one round of installs. Two of three hosts retired before the new ones were up. The third lost its disk, and not even a force helped.
- **Cause:** The leader took leavers' votes without counting the members that had yet to be added, and only a voter could lead a recovery.
- **Fix:** No vote is taken until every member that stays has its own. A forced recovery can go on from any member's log. A new host that waits for the others says to install the next.
- **Test:** `no_vote_is_taken_until_all_who_stay_have_theirs`.
- **Cost:** A drain waits for the new hosts.
