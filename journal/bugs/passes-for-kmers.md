# `result query` answered from a pipeline's made-up k-mer result

- **Found by** an independent check of users' pipelines.
- **How it showed.** It gave a count of 7 for a k-mer that the input lacked.
- **Cause.** It asked only that the files were there, and not which program had made them.
- **Fix.** `query`, `export` and the Python package refuse another program's receipt.
- **Test.** `a_pipelines_result_does_not_pass_for_the_kmer_jobs`
- **Cost.** None.
