# One error page ended a bucket's listing

- **Found by** an independent check of imports, with a mock bucket.
- **How it showed:** The second page of a folder's listing was answered once with status 200 and an `<Error>` document. The job was finalized with 1,000 of 1,500 objects, and no warning.
- **Cause:** `object_store` ignores the name of the root element, and defaults every field. So any XML was an empty last page. Our own check refused only a page that said it was truncated.
- **Fix:** A listing must have the root `ListBucketResult`. Any other page is asked for again, four times, and then fails. See the [rule](../bucket-evidence.md).
- **Test:** `a_page_is_no_empty_listing`.
- **Cost:** A server that names the root otherwise cannot be used. We know of none.
