# `merge` subtracted and intersected results that were trimmed differently

- **Found by** an independent check of release 0.9.0.
- **How it showed:** Adapters came out as one sample's own k-mers, with no warning.
- **Cause:** Only a sum compared `--min-quality` and trimming.
- **Fix:** Every rule does. `--allow-mixed` settles it for these two, as for a matrix.
- **Test:** `no_figure_is_printed_that_could_pass_for_an_absence`.
