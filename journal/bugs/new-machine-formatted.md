# A new machine of an old grid is formatted while no other coordinator answers

**This bug is open.**

- **Found by** reading the fix of [second-new-grid](second-new-grid.md).
- **How it showed:** The grid rightly waited for its third host. But a forced recovery that named no lost disk was taken, and a confirmed invitation was gone. Without `--new-grid` that recovery is refused.
- **Cause:** A new machine has no mark of an earlier format, so only its peers can tell it that the grid is old. Once formatted, its disk does not count as lost.
- **Fix:** None yet. Form a grid only once every member has reported an empty disk.
- **Test:** [new-machine-formatted](../../tests/known-bugs/new-machine-formatted), which is expected to fail.
