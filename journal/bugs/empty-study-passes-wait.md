# `study wait` succeeded for a study whose first sheet had not ended

- **Found by** an independent check of release 0.9.0.
- **How it showed:** After a killed sheet it exited with 0, and nothing could be fetched.
- **Cause:** No sample was being counted, and none was lacking.
- **Fix:** It fails while the study has no version.
- **Test:** `the_files_of_a_sheet_that_was_killed_are_not_forgotten`.
- **Cost:** None.
