# The OpenAPI document gave a receipt's `cover` the wrong type

- **Found by** an independent check of the clients.
- **How it showed:** Replies with "notary-run" there failed validation.
- **Cause:** It was declared an object.
- **Fix:** It may be any value.
- **Test:** The check of the document in `coordinator/tests/http/access.rs`.
- **Cost:** None.
