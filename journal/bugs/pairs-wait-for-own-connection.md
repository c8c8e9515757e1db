# An import of pairs waits for a connection that it holds itself

- **Found by** an independent check of the fix for [archive-limits-connections](archive-limits-connections.md).
- **How it shows:** From an archive that allows one connection, the import warns once, and waits until its user ends it. Before that fix it failed. Nothing is lost, and no job is made.
- **Cause:** A pair's two files are read side by side. One keeps its connection while the other waits for one.
- **Fix:** Imports were rebuilt for 0.5.0. They read in blocks, or [set a reply aside](set-aside-stream-takes-granted-room.md), so no idle read keeps the connection. Failing when no read gains a byte was considered, but would also end an import that waits for a slow or full store.
- **Test:** `an_import_of_pairs_does_not_wait_for_its_own_connection`.
