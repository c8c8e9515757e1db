# `notary_link_mbit` does not hold uploads, downloads or copies between notaries

- **Found by** an independent check of the store.
- **How it showed:** With a limit of 4 Mbit/s, one upload made each notary send 40 to 129 Mbit/s to the others.
- **Cause:** Only the traffic with workers has limiters.
- **Fix:** Uploads, downloads, imports, the store's copies and pieces between notaries pay the same two limiters as the traffic with workers, a quantum at a time. Requests to a bucket that is the store are not held, and the guide says so.
- **Test:** `an_upload_and_its_copy_keep_within_the_link_of_whichever_notary_has_a_limit`. Downloads and imports have no test.
- **Cost:** With a limit, uploads and repairs are slower, also between notaries that share a faster network. Without one, nothing changes.
