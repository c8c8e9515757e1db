# A fetch gave up in an outage of 20 s, and kept nothing

- **Found by** an independent check of the clients.
- **How it showed:** The only notary was restarted two seconds into `job fetch`.
- **Cause:** Every transfer gives up after 7 s of failures. Only uploads were then repeated.
- **Fix:** Once it has the listing, a fetch counts no time in which every notary is silent, and says that it waits. Notaries that answer with wrong bytes or errors still end it.
- **Test:** `a_fetch_that_has_begun_waits_out_an_outage`.
- **Cost:** A fetch waits for as long as the grid stays down. The files that were under way begin again.
