# An import from an archive that limits connections never ended

- **Found by** an independent check of the clients.
- **How it showed:** The archive answered 503 beyond two connections, and a file took 40 s. Every try failed, though the archive never stopped sending.
- **Cause:** A read that was turned away for 30 s ended its whole share, with the reads that had the connections.
- **Fix:** A read that is answered 429 or 503 waits for as long as that lasts. After 30 s the client prints a warning.
- **Test:** `an_archive_that_says_it_is_busy_is_waited_for_and_nothing_is_downloaded_again`
- **Cost:** An archive that never stops answering so keeps the import, and its turn, until the user ends it. Looking files up is still tried only four times.
