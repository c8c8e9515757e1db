# The first rules for a sheet's cells had gaps, and refused honest sheets

- **Found by** an independent check of those rules, before their release.
- **How it showed.** A note of two lines in a first column was refused, and so was a dataset's own report with MD5s. A password with a bracket was kept as a field. Rows of DNA and RNA were pooled. `file_hash` was not compared. The advice for a column `-80 box` did not work.
- **Cause.** Only a cell's later lines were looked at, and only a key noted its checksums. A field was split at signs that a password may have. One word, such as `seq`, made a column a lane's.
- **Fix.** Each [rule](../every-cell.md) was corrected. A cell of checksums under any heading is now a doubt, if a file has none.
- **Test.** Further cases in `crates/programs/sandbox/tests/sandbox/sheets.rs`, and `a_dataset_is_read_with_other_columns_of_its_sheet_but_not_with_other_samples_or_checksums`.
- **Cost.** A column of other hashes with 32 or 64 digits needs `--ignore-column`, unless its heading has a word such as `id`.
