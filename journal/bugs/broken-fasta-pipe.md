# A FASTA pipe that broke off in mid-line gave a short result

- **Found by** an independent check of the clients.
- **How it showed:** The job was finalized with a third of the k-mers, and its key or source then refused the whole input.
- **Cause:** The end of the input was taken for a line's end.
- **Fix:** A real pipe that ends within a line of FASTA or of a pipeline's `lines`, or that brings nothing, is refused, and its saved parts are kept. A FASTA file with no last line end draws a warning. `docs/input.md` lists the cuts that cannot be seen.
- **Test:** `a_pipe_that_ends_within_a_line_of_fasta_or_brings_nothing_is_refused`, and `a_file_that_is_damaged_or_joined_at_random_is_refused_or_read_rightly`, in `crates/core/program/tests/damage.rs`. Also `lines_are_refused_from_a_pipe_that_broke_off_and_with_a_block_of_zeros`.
- **Cost:** A whole, uncompressed pipe with no last line end is refused. The error says how to add one.
