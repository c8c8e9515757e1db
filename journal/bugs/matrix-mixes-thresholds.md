# A matrix mixed thresholds in silence

- **Found by** an independent check of 0.8.0.
- **How it showed:** Results of `--min-count` 1 and 5 stood side by side, so a k-mer seen four times in both seemed to be in only one.
- **Cause:** Only k was compared.
- **Fix:** Results that differ in `--min-count` or `--min-quality` are refused, unless `--allow-mixed` is given. That is for users who raise the threshold with a sample's depth.
- **Test:** `no_figure_is_printed_that_could_pass_for_an_absence`.
- **Cost:** None.
