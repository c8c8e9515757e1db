# Two joined gzips of one file were counted twice

- **Found by** an independent check of [an earlier fix](two-gzips-counted-twice.md).
- **How it showed:** `cat lane1.fq.gz lane2.fq.gz` was run twice, and lane 2 was gzipped anew in between. The two files doubled every count, with no warning.
- **Cause:** Files of one size and first 64 KiB were taken to be packed alike, and left to their checksums, which differed.
- **Fix:** Such compressed files are packed alike only if all their bytes are equal.
- **Test:** `joined_gzips_that_differ_only_in_a_late_header_are_one_file`.
- **Cost:** Compressed files of one size and beginning may be read once more before the upload.
