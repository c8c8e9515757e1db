# Bgzip FASTQ that a killed `samtools` had left could pass for whole

- **Found by** an independent reading of the documents, which admitted it.
- **How it showed:** The reads after the cut were missing, with no warning.
- **Cause:** Room in the last block was taken to show that its writer had finished. But `samtools` ends a block early whenever the next read is too long for it.
- **Fix:** The last two blocks must [rule out `samtools` and `bgzip`](../compressed-input.md#the-end-marker).
- **Test:** `samtools_that_is_killed_before_a_long_read_is_not_taken_to_have_finished`; `the_files_of_bcl2fastq2_are_read_with_one_block_or_many`.
- **Cost:** A whole file of those two programs that has lost only its marker is refused too, as is a single block without Illumina's names. The refusal gives the pipe that reads it.
