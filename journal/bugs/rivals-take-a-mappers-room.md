# Rivals took the room that a mapper with no attempt needed

- **Found by** a simulated test, when [the rules for long tasks](../long-tasks.md) changed the order of its events.
- **How it showed:** on full disks, the last mapper waited for one more round: 100 s in place of 70.
- **Cause:** waiting reducers give up their room only while few mappers run. Six rivals had just been given the room that was made, and counted as running mappers.
- **Fix:** rivals do not count.
- **Test:** `they_do_so_although_a_few_disks_seem_to_have_room`.
