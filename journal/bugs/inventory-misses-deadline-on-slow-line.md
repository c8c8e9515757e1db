# A long inventory could never arrive on the slowest line

- **Found by** an independent search for stalls, by reading.
- **How it showed:** At 100 kbit/s, an inventory of over about 3,000 attempts missed its deadline in every session.
- **Cause:** A frame's deadline assumed 400 kbit/s, and volunteers may set a quarter of that.
- **Fix:** It assumes 80 kbit/s, for up to 2 MiB.
- **Test:** `an_inventory_with_the_most_attempts_arrives_at_the_least_upload_rate`.
- **Cost:** A hostile worker can hold its share of the memory for long frames for 234 s, up from 193.
