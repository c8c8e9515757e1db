# Another study's list took the key of a sample with a query or a pipe

- **Found by** an independent check of [an earlier fix](other-studys-list-takes-sample.md).
- **How it showed:** 0.6.0 had submitted `control,@lanes.txt` with `get?run=A`. A sheet that was written alike, with `get?run=B` or a pipe, was refused each time.
- **Cause:** URLs were compared without their queries, which a job's list lacks, and any pipe passed for any file.
- **Not chosen:** Passing it over at every conflict would give the first study a second job whenever its files cannot be shown to be the same.
- **Still open:** A sample is refused, and needs `--key`, if its pipes have the other study's names, or its URLs differ from that study's only in their queries and have equal or unknown sizes. See `known_bug_the_key_of_a_list_takes_no_sample_with_a_pipe_of_the_same_name`.
- **Cost:** A list whose pipe was renamed gets a new job.
- **Fix:** Release 0.9.0 removed the feature. A key finds its job only for the same request, and never a job from before 0.7.0.
