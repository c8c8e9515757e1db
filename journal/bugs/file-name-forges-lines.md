# A file name with line breaks forged lines in `result verify` and `job list`

- **Found by** an independent check of the edges.
- **How it showed:** A submitter wrote a false root and a false job into what others read.
- **Cause:** Files' names were checked only for their length, and printed as they were.
- **Fix:** Coordinators replace control characters before a name is logged, and the client does so again when it prints one, for old receipts.
- **Test:** `a_files_name_forges_no_line_and_is_said_to_be_the_submitters_word`, in `crates/nodes/assay/tests/cluster/repeats.rs`.
- **Cost:** None.
