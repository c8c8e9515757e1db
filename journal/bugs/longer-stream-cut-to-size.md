# A reply that was longer than its listed size was cut off, and counted

- **Found by** an independent check of the clients and connectors.
- **How it showed:** `HEAD` said 33 MB, and a chunked `GET` sent 39 MB. The result had 203,703 of 240,000 reads.
- **Cause:** A stream was read up to the listed size, and no further. Likewise a range without the whole's size was believed, and so was a range that came with the status 200, which made its file one byte long.
- **Fix:** A stream must end at the listed size. A reply to a range counts only if it states that size, and otherwise the whole file is asked for. See [what an import believes](../what-an-import-believes.md).
- **Test:** `a_file_must_end_where_it_was_said_to`; `every_legal_form_of_a_reply_gives_the_same_result`
- **Cost:** A second request, and no shares, on servers whose ranges do not state the file's size.
