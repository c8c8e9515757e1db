# A compilation goes on after its task is cancelled

**This bug is open.**

- **Found by** reading the documents' limits.
- **How it showed:** A module whose task had been told to stop was compiled to its end.
- **Cause:** The compiler runs inside the node, and has no point at which to stop or to count its memory.
- **Fix:** None yet. It needs a child process. Admission bounds the work by [an estimate](compile-bomb.md).
- **Test:** `known_bug_a_compilation_that_is_no_longer_wanted_stops`, which is expected to fail.
