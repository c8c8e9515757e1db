# Two files with the same bytes both counted

- **Found by** an independent check of release 0.9.0.
- **How it showed:** `*/a.fq.gz` with a folder `backup/` doubled every count, with a warning. With `--no-checksums`, so did two objects of one size in a bucket, though their bytes differed.
- **Cause:** The exception for two tasks' equal outputs applied to any two files, and took equal sizes for equal bytes.
- **Fix:** It applies only to an earlier job's outputs, and to a pipeline's files, and only if all their fingerprints are equal.
- **Test:** `a_file_that_is_given_twice_by_any_path_pattern_or_pipe_is_refused_unless_that_is_meant`; `a_copy_that_is_packed_otherwise_is_refused_whatever_it_is_called`.
- **Cost:** Two isolates whose files are identical, headers included, need `--allow-repeats`.
