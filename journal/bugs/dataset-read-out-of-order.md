# A pipeline read `dataset:ID` first, wherever it was given

- **Found by** an independent check of chained pipelines.
- **How it showed:** `header.txt dataset:ID` was finalized with the header as the last line.
- **Cause:** Datasets were taken out of the names before anything else, and their parts were put before the uploaded ones. That was designed for k-mers, whose order does not matter.
- **Fix:** Input is [one ordered list](../one-list-of-input.md), in which a pipeline's dataset keeps its place. So it does on the receipt.
- **Test:** `a_pipeline_reads_a_dataset_in_its_place_and_cut_as_its_files_would_be`; `any_names_for_the_same_files_give_a_pipeline_their_order_and_their_cuts`.
- **Cost:** That of [cutting it again](dataset-and-files-other-root.md).
