# A command that emptied or rewound an output appended to it instead

- **Found by** an independent check of users' pipelines.
- **How it showed.** Opening `/out/1` again with "w" appended, and `rewind` did nothing, with no log line.
- **Cause.** Outputs are streams, and few programs check a seek.
- **Fix.** The task is rejected if it opens `/out/N` anew after writing, or writes to it after a seek that failed.
- **Test.** `a_command_that_tries_to_rewrite_an_output_is_rejected`
- **Cost.** The sandbox's version is 7, and 6 is kept for running jobs. A program that tries a seek, and copes with its failure, must write to its standard output.
