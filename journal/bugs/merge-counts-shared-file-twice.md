# `result merge` counted a file twice that two results had read

- **Found by** an independent check of results and their tools.
- **How it showed:** A sample gained a second lane, and its new result was added to the running sum. The first lane counted twice, with exit 0.
- **Cause:** Only whole results' roots were compared. A difference or an intersection forgot even those.
- **Fix:** `origin.json` carries the files and roots [of which a result has counts](../merges.md#what-is-refused-and-what-cannot-be), and `reference` always writes one. A sum that repeats any is refused, unless `--allow-repeats` is given.
- **Test:** `a_file_that_two_jobs_have_read_is_not_summed_twice`; `a_sum_of_results_that_share_reads_needs_to_be_allowed`.
- **Cost:** `reference` hashes its result, and with `--min-count 1` its input too. That was not timed. A difference and its complement need the option. Folders that 0.5.0 merged or counted locally name no files, and stay unguarded until they are made again.
