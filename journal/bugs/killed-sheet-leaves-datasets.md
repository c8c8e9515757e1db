# `study delete --with-inputs` missed what a killed sheet had made

- **Found by** an independent check of release 0.9.0.
- **How it showed:** A job that never entered the study stayed, and its dataset kept the earlier lanes' too.
- **Cause:** Only the end of a sheet tied its jobs to the study.
- **Fix:** The key of each upload begins with the study's id. Deleting the study ends all that have such a key, and no new one can begin. A key goes with its job's result, so the ledger also notes the study of each kept input.
- **Test:** `a_study_that_is_deleted_stays_so_and_leaves_nothing_of_a_sheet_that_was_under_way`.
- **Cost:** Jobs that release 0.9.0 left are still not found.
