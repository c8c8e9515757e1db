# An import of pairs waits for a connection that it holds itself

**This bug is open.**

- **Found by** an independent check of the fix for [archive-limits-connections](archive-limits-connections.md).
- **How it shows:** From an archive that allows one connection, the import warns once, and waits until its user ends it. Before that fix it failed. Nothing is lost, and no job is made.
- **Cause:** A pair's two files are read side by side. One keeps its connection while the other waits for one.
- **Fix:** None yet. Idle reads would have to give up their connections. Failing when no read gains a byte was considered, but would also end an import that waits for a slow or full store.
- **Test:** [pairs-wait-for-own-connection](../../tests/known-bugs/pairs-wait-for-own-connection), which is expected to fail.
- **Meanwhile:** download the files, and submit those.
