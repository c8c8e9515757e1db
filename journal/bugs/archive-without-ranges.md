# A large gzip file could not be imported from a server that knows no ranges

- **Found by** an independent check of the clients.
- **How it showed:** The import failed, as an outage of the notaries, for files of 8 MiB or more.
- **Cause:** The first 16 bytes were asked for as a range, and a reply with the whole file was refused.
- **Fix:** Such a reply does for any range that starts at 0. A file that would be split still needs ranges, and the error names the pipe to use.
- **Test:** `a_large_gzip_file_is_imported_from_a_server_that_knows_no_ranges`, in `crates/nodes/assay/tests/cluster/imports.rs`.
- **Cost:** None.
