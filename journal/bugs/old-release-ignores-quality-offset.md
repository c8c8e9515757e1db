# 0.5.0 ignored a stated encoding

- **Found by** an independent attack on the fixes for 0.6.0.
- **How it showed:** An old client's source, or an old notary's import, was not masked.
- **Cause:** They ignore a field that they do not know.
- **Fix:** [The rule](../quality-encodings.md#what-the-first-version-got-wrong) gives them a threshold that masks the same letters.
- **Test:** `a_release_that_knows_only_phred_33_is_given_the_same_threshold`.
- **Cost:** Such a receipt's `min_quality` is 31 higher.
