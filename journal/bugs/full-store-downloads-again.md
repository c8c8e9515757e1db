# An import that waited for a full store downloaded its input again and again

- **Found by** an independent check of the clients.
- **How it showed:** The client said that it waited, and the archive sent the file eleven times in 90 s.
- **Cause:** A part that did not fit ended its share, which the client began again every 5 s.
- **Fix:** Once some of the upload is saved, the notary keeps the part and tries again, for an hour at a time. The client prints a warning.
- **Test:** [full-store-downloads-again](../../tests/known-bugs/full-store-downloads-again)
- **Cost:** One more field in the request. The import keeps its turn while it waits. Each hour its share begins again, at another notary.
