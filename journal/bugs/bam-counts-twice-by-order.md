# A BAM counted twice unless its two FASTQ files stood side by side, outside an archive

- **Found by** an independent check of release 0.9.0.
- **How it showed:** `*_1.fq.gz *_2.fq.gz *.bam`, a BAM of two lanes, and a tar with a pair and its BAM each doubled every count, with no warning.
- **Cause:** A BAM was known only by the sum of two neighbours' fingerprints, and that sum was never compared within an archive.
- **Fix:** [A sample of each file's reads](../shared-reads.md), which no order changes. Each member of an archive is judged as a file.
- **Test:** `related_assemblies_are_no_copies_but_a_file_that_joins_others_is`; `a_part_of_a_files_reads_is_refused_beside_it_wherever_that_is_and_no_receipt_has_its_sample`.
