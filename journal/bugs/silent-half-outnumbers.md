# When two of four notaries fell silent, the other two withdrew

- **Found by** an independent check of the notaries under faults.
- **How it showed:** Two of four notaries were frozen, among them the one with the lowest id. The survivors said "the notaries are split" from 4 s to 35 s after that, in 3 of 3 runs, and so no notary was at work.
- **Cause:** A notary took those that it missed for the other side of a split if they had sessions. A frozen notary, or one whose host has lost power, keeps its session for a lease of 30 s. The same held for any half, or more, of a larger grid.
- **Fix:** It takes a sign of life from after the split. Each notary tells every coordinator whom it misses, and counts for the other side only those that say that they miss it too.
  Leaving out the notaries that the leader suspects would be less code. But that takes four heartbeats, which are 10 s in a fleet of 25,000, and the survivors decide after 3 s.
- **Test:** `two_of_four_notaries_go_on_when_the_others_fall_silent`. `split.sh` shows that real splits still end.
- **Cost:** A question a second to each coordinator, for each notary that is missed. A real split is noticed up to a second or two later. It is not noticed if no coordinator hears both sides, though the leader has sessions with both. Jobs may then wait for the network.
