# A BAM file with large tags was refused for a quota that it fitted

- **Found by** an independent check of the clients.
- **How it showed:** A file of 21 MB, whose reads store 1.5 MB, was refused under a quota of 3 MB.
- **Cause:** The least that an upload will store was guessed from its files' sizes.
- **Fix:** A file whose name ends in `.bam` counts for nothing in that guess. The notaries still charge each part. [One rule for all files](tagged-fastq-refused-by-quota.md) has since replaced this, and its cost.
- **Test:** `a_bam_file_whose_tags_outweigh_its_reads_is_not_refused_for_a_quota_that_it_fits`.
- **Cost:** A BAM file that does not fit is stopped only during its upload, and the fleet's lines are timed only once its job runs. Under another name it is still guessed at, and a pipe gets past that.
