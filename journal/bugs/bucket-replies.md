# A notary did not start on a server without `DeleteObjects`

- **Found by** an independent check.
- **Cause:** `object_store` expects Amazon's replies. It also fails on an object that is sent in chunks, on an old form of date, and on a whole object in place of a range that covers it.
- **Fix:** at its start, a store deletes an absent object. If that fails, it deletes one object a request. `bucket_replies.rs` supplies the headers for the other cases.
- **Test:** `a_store_works_on_a_server_that_deletes_only_single_objects`; `an_object_may_come_in_chunks_and_with_an_old_form_of_date`.
- **Cost:** one request at the start, and one more for each whole object that comes in chunks. A server that ignores ranges is still refused.
