# A folder's import had only its first 1,000 objects

- **Found by** an independent check of the clients.
- **How it showed:** A server that pages with markers gave a finalized result of 1,000 of 1,500 objects.
- **Cause:** `object_store` ends a listing at a page with no continuation token, whatever `IsTruncated` says.
- **Fix:** Our HTTP client looks at each page, and fails one that is truncated and has no token. The store in a bucket uses the same client.
- **Test:** `a_listing_that_is_cut_short_is_refused`, in `crates/nodes/assay/tests/cluster/imports.rs`.
- **Cost:** Large folders on such a server must be named object by object.
