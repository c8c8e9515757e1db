# Without checksums, one object under two URLs was counted twice

- **Found by** an independent check of the clients in 0.7.0.
- **How it showed:** `--no-checksums URL 'URL?download=1'` doubled every count, and so did an object's key beside its URL.
- **Cause:** One job's URLs were compared only by checksums. The comparison of names, sizes and versions served only sheets.
- **Fix:** A job without checksums makes that comparison too.
- **Test:** `one_object_by_its_key_and_by_its_url_is_refused`.
- **Cost:** None.
