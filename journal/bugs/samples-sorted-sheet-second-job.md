# Sorting a sheet made a second job for a sample

- **Found by** an independent check of results.
- **How it showed:** Two jobs had one name and one root. By reading, moving the study's folder did the same.
- **Cause:** That of [the same find by another check](resorted-sheet-counts-again.md).
- **Fix:** As there.
- **Test:** `a_sample_keeps_its_job_when_the_sheet_is_sorted_or_moved_and_not_when_its_reads_change`; `a_sample_finds_the_job_of_the_key_that_release_0_5_0_gave_it`.
- **Cost:** As there.
