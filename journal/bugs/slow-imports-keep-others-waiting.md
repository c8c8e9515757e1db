# Two slow imports keep a third waiting

**This bug is open.**

- **Found by** an independent check of the fix for [tokens-keep-others-out](tokens-keep-others-out.md).
- **How it showed:** The third waited until one of the two tokens was revoked.
- **Cause:** Imports take turns, but a turn has no bound.
- **Fix:** None yet. An import would have to resume where it gave way, and not from its first byte. [Pausing it](signed-import-never-ends.md) does not help, since it then keeps the memory that the third one needs.
- **Test:** `two_slow_imports_do_not_keep_a_third_waiting`, which is expected to fail.
