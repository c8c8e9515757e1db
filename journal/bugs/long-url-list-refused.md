# A list of 22,000 URLs or more could not be imported

- **Found by** an independent check of the clients.
- **How it showed:** "Failed to buffer the request body: length limit exceeded".
- **Cause:** The routes had the web framework's default limit of 2 MB.
- **Fix:** They take 64 MiB, and read it only once the request has one of the two slots for imports.
- **Test:** `a_long_list_of_urls_is_imported_and_one_of_too_many_names_is_refused_before_any_download`, in `crates/nodes/assay/tests/cluster/imports.rs`.
- **Cost:** None.
