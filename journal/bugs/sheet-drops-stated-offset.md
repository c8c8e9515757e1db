# A sheet's stated encoding was dropped, and then asked for

- **Found by** an independent attack on the fixes for 0.6.0.
- **How it showed:** With `--quality-offset 33`, a sample was refused for want of that option. An earlier study had a sample with the same name, and files of the same names and sizes.
- **Cause:** [An earlier fix](offset-advice-doubles-sheet.md) reads a sample with its earlier job's parameters, before it knows that the contents differ.
- **Fix:** If the files cannot be read so, they are read as stated. The comparison by checksums takes a stated 33 for the default.
- **Test:** `a_stated_encoding_holds_for_a_sample_whose_key_an_earlier_study_has_taken`.
- **Cost:** Such a sample is read up to three times.
