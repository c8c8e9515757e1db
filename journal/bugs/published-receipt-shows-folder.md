# The warning of a receipt's local folders came after they were public

- **Found by** an independent check.
- **How it showed:** A job with a side input at a full path, or one of release 0.8.0, was published. The warning followed.
- **Cause:** The client published first, and read the receipt afterwards.
- **Fix:** It reads the receipts first, and refuses without `--show-folders`. Receipts are signed, so they cannot be cleaned.
- **Test:** `a_receipt_with_a_local_folder_is_published_only_on_request`.
- **Cost:** A script that publishes such a job needs the flag. The HTTP API does not check.
