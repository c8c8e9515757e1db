# Trimmed Phred+64 reads passed behind Phred+33 ones

- **Found by** an independent attack on the fixes for 0.6.0.
- **How it showed:** A joined file that 0.5.0 refused was counted unmasked.
- **Cause:** Our first rule knew a stretch of Phred+64 by its `B`, which trimming removes.
- **Fix:** [A long stretch](../quality-encodings.md) is refused without one.
- **Test:** `the_encoding_is_judged_by_the_whole_file_however_that_is_read`.
- **Cost:** A short stretch still passes.
