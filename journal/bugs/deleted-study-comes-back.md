# A study that was deleted during a sheet came back with only its new samples

- **Found by** an independent check of release 0.9.0.
- **How it showed:** The sheet exited with 0, and the new study listed no sample as lacking.
- **Cause:** The sheet opened the study by its name a second time, after it had compared its files with the first.
- **Fix:** A sheet names its study's id throughout.
- **Test:** `a_study_that_is_deleted_stays_so_and_leaves_nothing_of_a_sheet_that_was_under_way`.
- **Cost:** None.
