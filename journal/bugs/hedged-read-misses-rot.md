# A test of the store took every read for one of its own disk

- **Found by** an independent check of the tests, on overloaded cores.
- **How it showed:** `a_start_reads_no_large_job_that_is_as_it_was_and_damage_found_later_is_still_repaired` waited in vain for a repair, in one run of four.
- **Cause:** The test was wrong. Its one read had to index a pack of 68 MB first, which took 0.2 to 0.7 s. After 1 s a read asks another notary too, and if that answers first, the rotten copy is never seen. A probe saw this in one run of 18.
- **Fix:** The test reads until one read has seen the damage, and then demands the repair as before.
- **Test:** The same.
- **Cost:** None.
