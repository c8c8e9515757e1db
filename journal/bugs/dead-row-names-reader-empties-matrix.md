# An export exited with 0 and no matrix if the reader of its row names died

- **Found by** an independent check of release 0.9.0.
- **How it showed:** `--row-names >(gzip > FILE)` on a full disk. The file was also emptied before the last refusals, and could be one of a result's own.
- **Cause:** Every broken pipe was forgiven, as a reader of the standard output that has had enough.
- **Fix:** A failure to write the names is an error. Their file is opened at the first write, and is refused if it would be part of a result.
- **Test:** `an_export_fails_if_the_reader_of_its_row_names_has_left`; `a_matrix_of_folders_names_its_columns_on_request_and_leaves_out_rare_kmers`.
