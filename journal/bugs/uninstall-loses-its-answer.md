# The page could miss that its worker was uninstalled

- **Found by** one failure of `the_page_installs_and_uninstalls_too` on a busy machine.
- **How it showed:** The test's script failed, and `scripts/drive` exited with 0 and said nothing. It did not repeat in 24 runs.
- **Cause:** Inferred: the worker was told to leave before the request was answered, and could be gone first.
- **Fix:** It is told half a second after the answer. `scripts/drive` now reports every exception.
- **Test:** That test. It was not seen to fail again either way.
- **Cost:** None.
