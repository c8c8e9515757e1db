# Sorting a sheet counted a sample again

- **Found by** an independent check of the clients.
- **How it showed:** A sample with two rows got a second job of its name, which `job fetch` then could not tell apart.
- **Cause:** Its key had its files in the order of their rows, with their whole paths, and the numbers of tasks.
- **Fix:** The key has the files' own names and sizes, sorted. The client first asks whether the key of 0.5.0 is in use, and keeps to that if so. Other reads under the same names and sizes get a job of their own, with a warning.
- **Test:** `a_sample_keeps_its_job_when_the_sheet_is_sorted_or_moved_and_not_when_its_reads_change`; `a_sample_finds_the_job_of_the_key_that_release_0_5_0_gave_it`.
- **Cost:** Three small requests for each sample. A job of 0.5.0 is found only from its folder, with its rows as they were, unless they were sorted. Adding `--keep-input` counts a sample again, since its input is gone.
