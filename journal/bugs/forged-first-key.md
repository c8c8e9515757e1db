# A thief could make workers take their own grid for another

- **Found by** an independent check of the fix of [restart-confirms-thief](restart-confirms-thief.md). The bug is older.
- **How it showed:** A stolen host put a made-up key before the grid's chain of keys. Its workers exited with "wrong grid" when they next met an honest coordinator.
- **Cause:** A worker held each roster against the first key of the roster before, which nothing vouches for.
- **Fix:** It holds each against its invitation's key. The questions to trusted coordinators already did.
- **Test:** `a_thief_cannot_change_which_grid_a_worker_belongs_to`.
- **Cost:** None.
