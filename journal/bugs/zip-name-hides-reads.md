# One flipped bit in a zip's directory left a member's reads out

- **Found by** an independent check, before release 0.9.0.
- **How it showed:** `b.bam` became `b.bai`, and was left out as an index. Also, a sound tar with a label, or of the oldest kind, was refused as "neither FASTA nor FASTQ".
- **Cause:** No checksum covers a zip's names, and a note's contents were doubted only if they were plain text. A tar was known only by the word `ustar`.
- **Fix:** A member's header must have the directory's name, and a compressed note is refused. A tar is also known by its first header's checksum.
- **Tests:** `a_zip_whose_directory_gives_reads_the_name_of_an_index_is_refused`, `what_may_hold_reads_is_never_left_out`, `a_tar_with_a_label_or_of_the_oldest_kind_is_read`.
