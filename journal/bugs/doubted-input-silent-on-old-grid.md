# A new client said nothing of doubted input on a grid of 0.8.0

- **Found by** an independent check, before release 0.9.0.
- **How it showed:** A job on a dataset or source that 0.5.0 may have misread ran with no warning, and `--assume-sound` was recorded nowhere. On a new grid, the key of a job that had been stated to be sound did not find it.
- **Cause:** The client's warning gave way to a refusal that only new coordinators make. The check of keys ignored the statement.
- **Fix:** The client makes the coordinator's check too, with the grid's active format. A key finds a job that is stated to be sound.
- **Tests:** `the_client_refuses_doubted_input_by_itself`, `no_dataset_of_0_5_0_is_counted_without_a_word_of_how_that_release_read_it`.
