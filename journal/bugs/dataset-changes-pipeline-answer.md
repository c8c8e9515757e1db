# A pipeline answered differently for a dataset than for its files

- **Found by** an independent check of room in the store.
- **How it showed:** A file before a dataset was read after it. With three tasks, a file after a dataset, or a second dataset, gave the tasks other records.
- **Cause:** The two of [the order](dataset-read-out-of-order.md) and [the cuts](dataset-and-files-other-root.md), which another check found at the same time.
- **Fix:** As there.
- **Test:** `a_pipeline_reads_a_dataset_in_its_place_and_cut_as_its_files_would_be`; `any_names_for_the_same_files_give_a_pipeline_their_order_and_their_cuts`.
- **Cost:** As there.
