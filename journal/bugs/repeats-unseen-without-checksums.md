# One file counted twice, as a pipe without checksums, or under two URLs

- **Found by** reading the guide's limits, and an independent check of the clients.
- **How it showed:** `reads.fq <(cat reads.fq)` passed in `assay reference` and with `--no-checksums`. One object by `s3://` and by its URL drew only a warning.
- **Cause:** Pipes were compared by the receipt's checksums, and URLs by their spelling.
- **Fix:** Without checksums, pipes are hashed as they are read, and compared with each other and with each file of exactly their size. Two URLs with equal contents are refused if they also have one path or key. [What is left](../one-list-of-input.md#the-same-reads-in-two-files).
- **Test:** `a_pipe_that_repeats_another_input_is_refused_without_checksums_and_without_a_grid`; `one_object_by_its_key_and_by_its_url_is_refused`.
- **Cost:** BLAKE3 on each pipe's reading thread, which was not timed.
