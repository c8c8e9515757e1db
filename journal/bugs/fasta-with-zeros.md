# A FASTA file of which a third was zeros was counted as whole

- **Found by** an independent check of the clients.
- **How it showed:** An unfinished download that had been allocated in full gave a finalized job with two thirds of the k-mers.
- **Cause:** Any byte that was no base only broke the sequence, and names were never looked at.
- **Fix:** No line of FASTA or FASTQ may have a zero byte, and no sequence a control character or a byte over 127. A pipeline's `lines` may not have 512 zeros in a row.
- **Test:** `zeros_and_binary_bytes_are_refused_at_their_line_and_odd_letters_are_not`, and `a_file_that_is_damaged_or_joined_at_random_is_refused_or_read_rightly`, in `crates/core/program/tests/damage.rs`.
- **Cost:** As for [FASTQ after FASTA](fastq-after-fasta.md).
