# A FASTQ file that is mostly tags is refused for a quota that it fits

**This bug is open.**

- **Found by** an independent check of the fix for [bam-refused-by-quota](bam-refused-by-quota.md).
- **How it shows:** Reads that store 1.5 MB are refused before their upload, under a quota of 3 MB.
- **Cause:** The least that an upload will store is guessed from its files' sizes.
- **Fix:** None yet. Without the guess, every ordinary file that is too large would be refused only during its upload.
- **Test:** `known_bug_a_fastq_file_whose_names_outweigh_its_reads_is_not_refused_for_a_quota_that_it_fits`, which is expected to fail.
- **Meanwhile:** give the file through a pipe.
