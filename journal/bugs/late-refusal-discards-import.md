# An import of too many files was read to its end, refused, and discarded

- **Found by** an independent check of the clients.
- **How it showed:** 13,000 long names were all imported, and then no part was left.
- **Cause:** Only the coordinator checked the list's length, at the submission.
- **Fix:** The notary that measures an import, and the client for local files, make the same check first. The lists of several sources can be added up only as each finishes, and that refusal keeps the parts.
- **Test:** `a_long_list_of_urls_is_imported_and_one_of_too_many_names_is_refused_before_any_download`, in `crates/nodes/assay/tests/cluster/imports.rs`.
- **Cost:** None.
