# An import from a slightly flaky archive never ended

- **Found by** an independent check of the clients.
- **How it showed:** With one download in 30 failing, most of 600 files were never asked for.
- **Cause:** One failed request ended a notary's whole share, which began again from its first byte.
- **Fix:** A read is repeated for 30 s from the byte that it had reached, and its version is checked each time. A look-up is tried four times.
- **Test:** `an_import_goes_on_from_where_a_request_failed`, in `crates/nodes/assay/tests/cluster/imports.rs`.
- **Cost:** None.
