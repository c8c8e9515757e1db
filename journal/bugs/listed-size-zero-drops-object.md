# An object that was listed with the size 0 was never asked for

- **Found by** an independent check of the clients and connectors.
- **How it showed:** A listing gave 0 for an object with bytes, as Swift does for large objects. The result had 500 of 2,000 reads.
- **Cause:** A download checks every size against its reply, but an empty range needs no download.
- **Fix:** Each object that a listing or a `HEAD` calls empty is fetched. If it has bytes, that reply gives its size and version. It is empty only if the reply has a tag and no bytes.
- **Test:** `an_object_that_is_said_to_be_empty_is_asked_for`; `a_gateways_page_is_no_object`
- **Cost:** One request for each empty object. A server that sends no tags cannot have empty objects imported.
