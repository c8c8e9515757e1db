# A 404 with `Retry-After` was waited out for ever, and so was a busy archive

- **Found by** an independent check of the clients and connectors.
- **How it showed:** With a mistyped URL, `submit` still waited after 90 s. Other imports from that site waited too.
- **Cause:** Any error with that header meant "busy", and a busy server had no limit.
- **Fix:** The header is ignored on 401, 404 and 410. A file may be put off for three days by 429 or 503, and for ten minutes by any other status. The import then stops, and keeps its parts.
- **Test:** `an_answer_that_no_wait_will_change_ends_the_import`; `a_server_that_is_busy_for_ever_is_given_up`
- **Cost:** After a longer maintenance, the import must be resumed by its key.
