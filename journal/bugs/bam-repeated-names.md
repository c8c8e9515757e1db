# A read with several primary alignments in a BAM file was counted for each

- **Found by** an independent check of the clients.
- **How it showed:** 3,600 reads were counted where `samtools fastq` gives 3,000.
- **Cause:** Records were dropped only by their flags. samtools also takes neighbours of one name together.
- **Fix:** Of those, one first mate, one second mate and one other read are kept. Reads with no name (`*`) are all kept, though samtools keeps one.
- **Test:** `bam_is_read_as_samtools_fastq_reads_it`, in `crates/core/program/tests/damage.rs`.
- **Cost:** Such a file gives another root than before.
