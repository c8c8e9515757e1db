# The kinship example counted variants that PLINK leaves out

- **Found by** an independent check of the clients.
- **How it showed.** With 5% of sites on X, all 40 distances differed from PLINK's.
- **Cause.** Every row of the `.bed` file is counted.
- **Fix.** `describe` refuses variants on X, Y or MT, and says how to leave them out.
- **Test.** `the_last_sample_counts_without_a_line_end_and_files_that_disagree_are_refused`
- **Cost.** None.
