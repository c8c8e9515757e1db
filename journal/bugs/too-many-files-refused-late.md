# Too many files over several sources were refused only when a source finished

- **Found by** reading the fix of [file-name-fills-ledger](file-name-fills-ledger.md).
- **How it showed:** A source could upload for hours, and then be told that the job had too many files.
- **Cause:** The ledger heard of a source's files only at its end.
- **Fix:** `job add` announces the size of its list first, and is refused if that does not fit beside those of the other sources, finished or not.
- **Test:** `a_source_whose_files_are_too_many_with_the_others_is_refused_before_it_uploads`
- **Cost:** A new route, and one more entry in the log for each `job add`.
