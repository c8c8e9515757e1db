# A pipeline took a pipe whose download had failed for an empty file

- **Found by** an independent check of the clients.
- **How it showed:** The job was finalized without those reads, and its key then refused the whole input.
- **Cause:** Only `job add` refused a pipe that brought nothing.
- **Fix:** The reader does, for every program and command. See [the broken pipe](broken-fasta-pipe.md).
- **Test:** `a_pipe_that_ends_within_a_line_of_fasta_or_brings_nothing_is_refused`.
- **Cost:** An input that should be empty must be given as a file.
