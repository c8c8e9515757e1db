# BAM was masked as Phred+64

- **Found by** an independent attack on the fixes for 0.6.0.
- **How it showed:** With `--quality-offset 64`, its good bases were masked.
- **Cause:** BAM's numbers were written as Phred+33, and read by the job's offset.
- **Fix:** [The rule](../quality-encodings.md#what-the-first-version-got-wrong) has them written in the job's encoding.
- **Test:** `bam_is_masked_on_either_strand_and_a_read_without_qualities_is_kept`.
- **Cost:** A node of 0.5.0 must not read BAM for such a job.
