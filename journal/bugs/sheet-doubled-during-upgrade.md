# A repeated sheet made second jobs while one coordinator was not yet upgraded

- **Found by** an independent check of this release's fixes.
- **How it showed:** A sheet was submitted through a new coordinator, and repeated through one of 0.5.0.
- **Cause:** Our [own fix](resorted-sheet-counts-again.md). The old coordinator could not say which key was in use, so the client took the old one. We had used a new thing before activation, against our own rule.
- **Fix:** A sample gets the new key only once format 5 is active.
- **Test:** `a_sample_keeps_the_key_of_0_5_0_until_the_next_format_is_active`.
- **Cost:** Until then, sorting or moving a sheet counts its samples again, as in 0.5.0.
