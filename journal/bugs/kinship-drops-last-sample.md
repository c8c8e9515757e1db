# The kinship example dropped the last sample of a file with no last line end

- **Found by** an independent check of users' pipelines.
- **How it showed.** 33 of 34 samples were in the result.
- **Cause.** `describe` counted line ends.
- **Fix.** It counts lines, and checks the size of the `.bed` file. The last stage refuses a `.fam` file with samples left over.
- **Test.** `the_last_sample_counts_without_a_line_end_and_files_that_disagree_are_refused`
- **Cost.** None.
