# Equal checksums overruled other parts, and a key found its misread job

- **Found by** an independent check of the clients in 0.7.0, in three ways.
- **How it showed:** A repeat exited with 0 and gave the old wrong root: of FASTA with trailing blanks that 0.4.0 had counted, of a pipeline of 0.5.0 on a result with comments, and of a count on a dataset that had been uploaded again.
- **Cause:** [Our fix](old-key-finds-misread-job.md) looked for one misreading, and only in some kinds of input.
- **Fix:** The list of misreadings is gone. A [doubted job](../older-readers.md) is found only by files that give its parts. They are cut under its draft, and in its order.
- **Test:** `a_doubted_job_is_found_only_by_files_that_give_its_parts`, `a_file_does_not_find_the_job_that_counted_its_comments`. The check's 278 jobs of four releases were repeated too. All 128 wrong ones were refused.
- **Cost:** A doubted job [is refused if it was only cut otherwise](sound-old-job-refused.md). A count of a dataset and one of its files no longer stand for each other, if they are doubted.
