# One object that could not be read made an import wait for ever

- **Found by** an independent check of the clients.
- **How it showed:** With one 403 among 20 objects, the other 19 were downloaded 40 times in 90 s.
- **Cause:** Every failure to read was reported as an outage of the notary, which the client waits out.
- **Fix:** 401, 403 and a changed file are refusals, which keep the saved parts. Any other failure of a file's server ends the import after three tries in a row that get no further.
- **Test:** `a_file_that_may_not_be_read_ends_the_import_at_once_and_it_can_be_resumed`, in `crates/nodes/assay/tests/cluster/imports.rs`.
- **Cost:** A server that describes its files but fails every download for some minutes now stops the import, which can be resumed.
