# A wide shuffle of tiny pieces sent workers into a loop of restarts

- **Found by** an independent check of pipelines.
- **How it showed:** 2,000 tasks wrote four bytes to each of 16,384. Two workers restarted 87 times in 100 s, and a notary grew to 2.6 GB.
- **Cause:** A runner kept the name and place of every piece in memory, under no budget, and read all of them again at each start.
- **Fix:** Those have a budget. Beyond it, an output keeps only its root and where its header is, and the header is read when a piece is asked for. A start reads one header at a time.
- **Test:** `outputs_whose_indexes_do_not_fit_in_memory_are_served_from_disk_also_after_a_restart`.
- **Cost:** Beyond the budget, which is about 700,000 pieces for each GB of a worker's memory, each piece that is served costs a read of its output's whole table. Such a shuffle is slow.
