# A later sheet's lane became a second sample that looked the same

- **Found by** an independent check of sheets.
- **How it showed:** The second sheet had "Skåne" with its accent saved apart. It exited with 0, and the study was signed with two samples of that name.
- **Cause:** Names were compared for their look only within one sheet.
- **Fix:** A new name is compared with the study's too.
- **Test:** `the_files_of_a_sheet_that_was_killed_are_not_forgotten`.
- **Cost:** A study cannot gain a sample whose name differs from another's only in case.
