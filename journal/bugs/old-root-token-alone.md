# A coordinator that missed a rotation takes the old root token until it reaches the others

**This bug is open.**

- **Found by** reading the fix of [old-root-token-host](old-root-token-host.md).
- **How it showed:** A host that booted alone from an older image gave the grid's status to the replaced token. By the code, that token may also ask it for a forced recovery.
- **Cause:** Those two requests must work without a majority, and only the majority's ledger knows that the token was replaced.
- **Fix:** None yet. Asking the peers that do answer would narrow it. A host that reaches nobody cannot know.
- **Test:** [old-root-token-alone](../../tests/known-bugs/old-root-token-alone), which is expected to fail.
