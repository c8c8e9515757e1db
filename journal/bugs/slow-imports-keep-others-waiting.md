# Two slow imports keep a third waiting

- **Found by** an independent check of the fix for [tokens-keep-others-out](tokens-keep-others-out.md).
- **How it showed:** The third waited until one of the two tokens was revoked.
- **Cause:** Imports take turns, but a turn has no bound.
- **Fix:** Imports were rebuilt for 0.5.0 as small tasks, and each import may run one whatever the others hold. [Pausing one](signed-import-never-ends.md) had not helped, since it then kept the memory that the third needed.
- **Test:** `two_slow_imports_do_not_keep_a_third_waiting`.
