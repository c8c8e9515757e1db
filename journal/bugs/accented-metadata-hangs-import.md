# An accented letter in an object's metadata kept its import waiting for ever

- **Found by** an independent check of the clients and connectors.
- **How it showed:** After 150 s and 70 answered requests, `submit` still waited.
- **Cause:** `object_store` refuses a reply with such a header. That counted as an outage, which is waited out.
- **Fix:** Headers that are not ASCII are dropped. Any other reply that the library cannot use counts as a futile try, and so does any status of 4xx but 408 and 429.
- **Test:** `an_accented_letter_in_an_objects_metadata_does_no_harm`; `an_answer_that_no_wait_will_change_ends_the_import`
- **Cost:** The library tells a failed request from an unusable reply only in words, so we depend on one more of its phrases.
