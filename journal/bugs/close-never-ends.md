# `job close` could never succeed on a store of ordinary speed

- **Found by** an independent check of the store.
- **How it showed:** With 15 parts behind 100 Mbit/s, three tries read 1.1 GB and confirmed nothing.
- **Cause:** 64 parts were read at once, and each reading was given up after 5 s.
- **Fix:** A notary confirms four parts at a time, and gives each the time that it takes. A bucket is asked only for the length.
- **Test:** `a_bucket_confirms_a_part_without_sending_it`, `a_confirmation_waits_for_a_slow_disk`.
- **Cost:** None.
