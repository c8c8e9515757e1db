# A command gets other answers than natively about an output that it appends to

**This bug is open.**

- **Found by** an independent check of the fix for [header-written-twice](header-written-twice.md).
- **How it showed:** `F_SETFL` lost the append mode, which failed the job. `lseek` and `unlink` answered otherwise than natively, in silence.
- **Cause:** The sandbox never reports the flag, always gives such a descriptor the output's end, and answers `unlink` with an error although it removes.
- **Fix:** None yet. Report the flag, use the end only until the first seek, and answer `unlink` truly.
- **Test:** [append-flag-lost](../../tests/known-bugs/append-flag-lost), which is expected to fail.
