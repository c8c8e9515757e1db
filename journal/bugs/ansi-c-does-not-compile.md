# No program compiled with `-ansi`

- **Found by** an independent check of the fix for [append-flag-lost](append-flag-lost.md).
- **How it showed:** "unknown type name 'inline'".
- **Cause:** The stand-in for `stdio.h` had gained that word.
- **Fix:** `__inline__`.
- **Test:** `the_stand_ins_compile_as_ansi_c`
- **Cost:** None.
