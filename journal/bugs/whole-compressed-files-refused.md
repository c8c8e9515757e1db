# Whole compressed files were called corrupt or cut short

- **Found by** an independent check.
- **How it showed:** FASTQ from bcl2fastq2 was "cut short". Gzip with padding or an index after it, xz with a large dictionary and zstd with a dictionary were "corrupt". Zstd that began with most skippable frames was not recognised.
- **Cause:** Every bgzip file had to have its end marker. Each library took whatever followed a stream for the next one, and each of its errors was taken for damage.
- **Fix:** [One rule for what may follow a stream](../compressed-input.md), and one for FASTQ without the marker.
- **Test:** `crates/core/program/tests/compression.rs`.
- **Cost:** Bgzip FASTQ that is cut just after a block that had room for more, and that ends a record, passes for whole.
