# Another user of a PC could keep the worker's page from answering

- **Found by** reading the documents' limits.
- **How it showed:** With 64 silent connections open, the owner's request waited until they timed out, after 20 s.
- **Cause:** A full page accepted nothing.
- **Fix:** It closes the oldest connection that has not shown the token.
- **Test:** `another_user_who_holds_many_connections_does_not_keep_the_page_from_answering`.
- **Cost:** None.
