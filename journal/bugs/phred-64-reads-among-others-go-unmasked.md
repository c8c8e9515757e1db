# A few Phred+64 reads in a Phred+33 file went unmasked

- **Found by** an independent check of release 0.9.0.
- **How it showed:** 900 old reads in a row passed `--min-quality 10` untouched.
- **Cause:** Only 100,000 qualities in a row were suspected.
- **Fix:** One read that is typical of Phred+64 puts the whole file in doubt, unless another proves that its high letters are Phred+33. [The rule](../quality-encodings.md).
- **Test:** `the_encoding_is_judged_by_the_whole_file_however_that_is_read`.
- **Cost:** Merged or consensus reads with no poor base beside a very good one need `--quality-offset 33`.
