# A file that two sources or two patterns named was counted twice in silence

- **Found by** an earlier review, by reasoning, and shown by an independent check of the clients.
- **How it showed:** Three files with 3,000 reads gave a result with 4,000.
- **Cause:** The client compared only names as typed, and `job close` only whole sources.
- **Fix:** Local files are compared by inode and URLs after their expansion, before anything is uploaded. Pipes are compared by checksum once they are read. A coordinator compares sources' files when each finishes, and again at the close. A repeat is refused unless `--allow-repeats` is given. Distinct files of one command with equal contents are legal, and draw a warning.
- **Test:** `a_file_that_is_given_twice_by_any_path_pattern_or_pipe_is_refused_unless_that_is_meant` and `a_file_that_two_sources_have_is_refused_unless_that_is_meant`, in `crates/nodes/assay/tests/cluster/repeats.rs`.
- **Cost:** A command that names a file twice on purpose now needs the flag, and so does a sample sheet that gives one file to two samples.
