# A run counted twice beside its download from SRA, and within one file

- **Found by** an independent check of the first samples of reads, before their release.
- **How it showed:** A copy with new names and one quality, a renamed FASTA, and a lane that was appended twice all passed.
- **Cause:** Reads were sampled only by names and qualities, and a file was never compared with itself.
- **Fix:** A sample also has a sum of all reads' bases, which counts for 500 varied reads if one file has qualities. A file in which a quarter of the unique names have one read twice is refused. [A renamed part](renamed-part-counts-twice.md) is still missed.
- **Test:** `a_trimmed_filtered_renamed_or_joined_copy_is_found`; `a_file_that_joins_thousands_or_has_its_reads_twice_is_found`.
- **Cost:** One more hash for each read.
