# Rows of two patients or replicates became one sample

- **Found by** an independent check.
- **How it showed.** Two patients' `normal` gave one result of both. A sweep with three replicates of each name ran two tasks of six. A lane called `HARBOUR` left `harbour` short.
- **Cause.** Rows were joined by their names' bytes alone.
- **Fix.** Rows of one name may differ only in columns that describe their sequencing, and rows with no files are never lanes. Names that differ only in case or Unicode form are refused ([the rule](../every-cell.md)).
- **Test.** `rows_of_one_name_are_lanes_only_if_nothing_tells_them_apart`, `a_sheet_in_doubt_is_refused_before_any_upload_and_one_flag_settles_it`
- **Cost.** Lanes that differ in a column which we do not know need `--sample-by sample`.
