# A query waited for ever on a notary whose reads hung

- **Found by** an independent check of results, by reading.
- **How it showed:** With a pipe in the place of the only copy of a shard, the notary was indexing for ever. With a second copy the store gets past a file that does not open, but by reading not past one that stops midway.
- **Cause:** Clients and coordinators ask the same notary for as long as it says that it is indexing, so that only one has to.
- **Fix:** Once indexing has read nothing for 10 s, the notary says that it is busy. Both then ask another.
- **Test:** `a_notary_whose_reads_hang_stops_saying_that_it_is_indexing`.
- **Cost:** If a notary's cores are taken for that long, a second one indexes the result too.
