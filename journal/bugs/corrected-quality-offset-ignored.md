# A sheet with a corrected `--quality-offset` changed nothing

- **Found by** an independent check of release 0.9.0.
- **How it showed:** The same sheet with 64 in place of 33 exited with 0, and the study kept the unmasked counts.
- **Cause:** A study's samples may differ in their offsets, so it is no parameter of the study, and a sample with the same files counted as done.
- **Fix:** A sample whose job had another offset than the one given is refused. `--replace` uploads it again.
- **Test:** `a_sample_is_counted_with_the_quality_offset_that_was_given`.
- **Cost:** None.
