# A BAM or bgzip file whose writer was killed was counted as whole

- **Found by** an independent check of the clients.
- **How it showed:** A job was finalized, with no warning, with half of the reads.
- **Cause:** These tools write whole gzip members, and the decoder accepted an end between any two.
- **Fix:** A bgzip block with text in it must be followed by another block. So the empty block that marks the end is required, in a split file of its last slice.
- **Test:** `bgzip_whose_writer_was_killed_is_refused`, and `a_file_that_is_damaged_or_joined_at_random_is_refused_or_read_rightly`, in `crates/core/program/tests/damage.rs`.
- **Cost:** A whole file from a program that writes no end marker is refused too. The error names the pipe that reads it.
