# Each deleted job could keep 12 MB in the ledger

- **Found by** an independent check of the ledger.
- **How it showed:** Forty jobs whose file had a name of 12 MB were cancelled and deleted. The ledger kept 480 MB, and no command could free it.
- **Cause:** Only the sum of a job's names was bounded, and a status keeps the first whole. Nothing bounded the lists of all jobs together.
- **Fix:** A name has at most 4,096 bytes. A longer one in an older ledger is cut once its job has no data. The lists of uploads, jobs and results are bounded for each submitter and for the grid.
- **Test:** `a_file_name_that_no_file_could_have_is_refused`, `the_lists_of_files_of_a_submitters_results_are_bounded_until_they_are_deleted`, `what_format_2_accepted_stays_and_counts_but_its_long_names_are_cut_once_the_data_is_gone`.
- **Cost:** A submitter whose kept results name some two million files must delete some before submitting more.
