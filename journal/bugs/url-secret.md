# The secret in an imported URL was signed into the receipt, and shown to strangers

- **Found by** an earlier review, by reading, and shown by an independent check of the clients.
- **How it showed:** A pre-signed URL's token was in `receipt.json` and on the public page.
- **Cause:** The whole URL was the file's name.
- **Fix:** One function, `shown_name`, drops a URL's query, fragment, user and password. Notaries name files and write errors with it, the client names samples with it, and coordinators apply it to every name that they log or show in a status or on a page.
- **Test:** `the_secret_in_a_url_reaches_only_its_server`, in `crates/nodes/assay/tests/cluster/imports.rs`.
- **Cost:** URLs that differ only in their queries have one name. Receipts of jobs that were submitted earlier never change, so they keep their secrets.
