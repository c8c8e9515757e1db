# 20 TB of gzip was cut into parts that no notary takes

- **Found by** an independent check of the grid's limits.
- **How it showed:** From 17.6 TB of gzip, or 74 TB of plain FASTQ, the first part was refused: "a part may have at most 134217728 bytes".
- **Cause:** The planner kept a job under a quarter of the most parts by making them larger, without a ceiling. Pipes had the opposite fault: their parts stopped at 64 MiB, so a huge one made too many, and was refused only after its upload. Sources reckoned with a quarter of their number.
- **Fix:** One function sizes the parts of files, imports, pipes and sources (`plan/part_sizes.rs`). Parts grow to just under a notary's limit and no further, and the limit on their number counts every source.
- **Test:** `up_to_thirty_terabytes_are_cut_into_parts_that_the_grid_takes`, with half as many bases again as the estimate.
- **Cost:** A pipe of over 2 trillion bases, and a large source that is a pipe, are cut otherwise than before. One that was interrupted before the upgrade sends some parts again.
