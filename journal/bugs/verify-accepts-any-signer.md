# `verify` and `query` accepted anybody's signature

- **Found by** an independent check of release 0.9.0.
- **How it showed:** With no key pinned, another grid's result and a folder that nobody had signed both verified. `query` did not even warn.
- **Cause:** A missing key drew at most a warning.
- **Fix:** Both need the grid's key, or `--any-key`. `verify` needs `--unsigned` for a folder of `reference` or `merge`, which `query` and `export` still read.
- **Test:** `a_lie_is_explained_and_its_evidence_is_in_a_receipt_that_never_changes`; `a_merged_result_names_its_parents_and_serves_as_any_other_but_unsigned`.
- **Cost:** Scripts that pinned no key must give one.
