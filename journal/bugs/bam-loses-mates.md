# A pipeline that read pairs from BAM could not tell a read from its mate

- **Found by** an independent check of pipelines.
- **How it showed:** A kernel read `a a b b`, with `b`'s mates swapped, where `samtools fastq` gives `a/1 a/2 b/1 b/2`.
- **Cause:** The converter was written for k-mers, and ignored the mates' flags.
- **Fix:** Mates get `/1` and `/2`, and the first comes first. Reads with no bases are left out, as by samtools.
- **Test:** `bam_is_read_as_samtools_fastq_reads_it`, in `crates/core/program/tests/damage.rs`.
- **Cost:** A pipeline's parts of such a file differ from before, so it may give another root. No kernel changes.
