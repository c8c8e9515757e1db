# Seven tokens together can keep restarting another's slow seal

**This bug is open.**

- **Found by** reading the fix of [three-tokens](three-tokens.md).
- **How it showed:** In virtual time, on a notary of one core, a seal of a minute was displaced at each of ten tries.
- **Cause:** When every slot is taken, a submitter who has none displaces the newest computation after 10 s, and its work is lost.
- **Fix:** None yet. Doubling a job's 10 s whenever it is displaced was considered and not built: attackers would get that too, and could then keep short seals waiting for hours.
- **Test:** `seven_submitters_cannot_keep_restarting_anothers_slow_seal`, which is expected to fail.
