# A file that changed while its URL's signature expired drew only a warning

- **Found by** reading the fix of [signed-url-expires](signed-url-expires.md).
- **How it showed:** The job was finalized although nothing showed that its file had stayed the same during the download.
- **Cause:** A denial of the last look at a file was forgiven for every server.
- **Fix:** It is forgiven only for buckets, and URLs that a store of objects has signed. Those replace an object whole, so each reply is of one version. Any other import stops, with its parts kept, and asks for a URL that lasts.
- **Test:** `a_file_whose_signature_expires_before_it_is_seen_to_be_unchanged_is_refused`
- **Cost:** A URL of any other server must outlast its download.
