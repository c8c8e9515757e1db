# A command that asks whether its output is new can get a wrong answer

**This bug is open.**

- **Found by** an independent check of the fix of [output-exists-and-reads-empty](output-exists-and-reads-empty.md), which brought its first case.
- **How it showed:** A program that writes a header if `ftell` says 0 wrote it at every opening. Others lost their header, or their whole output.
- **Cause:** A descriptor that appends starts at offset 0. An open for writing creates the output even without `O_CREAT`. Removing an empty output does nothing.
- **Fix:** None yet. Start at the output's length, obey `O_CREAT`, and forget an output that is removed.
- **Test:** [header-written-twice](../../tests/known-bugs/header-written-twice), which is expected to fail.
