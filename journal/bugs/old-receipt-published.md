# Publishing a job of 0.3.0 gave away the secret in its URL

- **Found by** reading the fix of [url-secret](url-secret.md).
- **How it showed:** The page hides it, but the receipt that strangers download has it.
- **Cause:** A receipt never changes.
- **Fix:** Such a job cannot be published. Tokens of the grid can still read its receipt, as they always could: changing that would break the receipt's own promise.
- **Test:** `a_result_whose_receipt_has_a_urls_query_is_not_published`
- **Cost:** Such a job must be submitted again to be published.
