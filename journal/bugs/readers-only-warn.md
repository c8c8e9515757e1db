# `query`, `export` and `merge` only warned of counts that were partial or unchecked

- **Found by** going through the client's warnings.
- **How it showed:** A study's lacking samples were left out of a matrix with exit 0. A folder that had lost its receipt was read with no check, and with no word unless a key was pinned.
- **Cause:** Both were taken for cases that a warning settles.
- **Fix:** They are refused without `--allow-lacking` and `--unchecked`. Four remarks stay, since no count is in doubt: other files beside a result, `NA` for a sequence with no k-mer, the lacking samples of a study that verifies, and that nobody has signed a folder of `reference` or `merge`.
- **Test:** `a_gene_has_the_same_counts_in_a_studys_folder_by_its_name_at_its_url_and_on_its_page`; `a_merged_result_names_its_parents_and_serves_as_any_other_but_unsigned`.
