# Two pipes that brought empty gzips were refused as one file

- **Found by** an independent check of [an earlier fix](sheet-pipe-repeats-file.md).
- **How it showed:** Two samples each had reads and such a pipe. The second was refused, though an empty file may be given twice.
- **Cause:** A pipe counted as empty only if it brought no bytes. One job with `--no-checksums` had the same rule.
- **Fix:** A pipe of at most 4 KiB is unpacked at its end, and is not compared if that gives nothing.
- **Test:** `pipes_that_unpack_to_nothing_are_no_repeats`.
- **Cost:** 4 KiB of memory for each pipe. Equal pipes that are longer are still refused, even if they unpack to nothing.
