# A file that joined thousands of others counted twice beside them

- **Found by** an independent check of the first samples of reads, before their release.
- **How it showed:** `cat fastq_pass/* > all.fastq`, beside a run's 3,000 files, doubled every count.
- **Cause:** Its 256 sampled reads were spread over those files, and none had the three that show a copy.
- **Fix:** Stray reads add up over all other files. A file whose fingerprint is the sum of all the others is refused too, whatever its names.
- **Test:** `a_file_that_joins_thousands_or_has_its_reads_twice_is_found`.
