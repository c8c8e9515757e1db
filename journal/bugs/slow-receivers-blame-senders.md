# Notaries that were slow to take in copies made a healthy one withdraw

- **Found by** an independent check that slowed the inbound lines of five notaries of eight during an upload.
- **How it showed:** One of the three healthy notaries withdrew, saying that it was far slower than the others.
- **Cause:** A receiver compared a sender's write only with writes that had finished. A full line lets a few through and stalls the rest.
- **Fix:** It blames no sender while most other senders' writes are stalled too. [The figures](../slow-notaries.md#slow-receivers-blamed-healthy-senders) compare four rules.
- **Test:** `notaries_that_are_slow_to_take_in_blame_no_sender`.
