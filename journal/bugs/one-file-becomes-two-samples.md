# One file was signed as two samples of a study

- **Found by** an independent check of release 0.9.0.
- **How it showed:** Half of a swap failed, or two sheets ran at once, or a corrected sheet spelt its paths otherwise.
- **Cause:** Only the client looked for repeats, in the study as it first was, and it assumed that every row would succeed.
- **Fix:** The coordinator judges each row against the study as it will be, and again without the rows that it has refused. The order takes effect only if the study is still the same.
- **Test:** `no_file_becomes_two_samples_by_two_sheets_or_by_half_a_swap`.
- **Cost:** The coordinator indexes every file of the study for each sheet that brings new reads.
