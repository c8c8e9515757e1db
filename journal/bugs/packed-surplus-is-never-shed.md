# Surplus copies in a pack were never shed from a well-filled disk

- **Found by** an independent check of [shedding](../shedding-surplus-copies.md).
- **How it showed:** A notary was down during an upload of 4,200 parts of 15 kB. The others kept 63 MB each where 42 were counted, and a later job waited for room for good.
- **Cause:** A pack shrank only by being written anew, which took room for all that it kept. The disk that needed it most had none.
- **Fix:** Without that room a pack is compacted in place, a megabyte at a time. Each batch is appended and synced before it is written to its new place, so every object has a whole copy at every moment. Garbage goes the same way.
  A backup that read the file meanwhile would miss records, so the two exclude each other by a lock on the file.
  We weighed punching holes. That frees nothing of objects under a block, and a scan would take the zeros for damage. Counting the surplus as another program's files would not help a job that has been acknowledged.
- **Test:** `a_pack_shrinks_on_a_full_disk_unless_a_backup_is_reading_it`; `a_crash_during_a_compaction_loses_nothing_even_if_it_garbles_all_that_was_being_written`.
- **Cost:** Such a pack is written twice, with two syncs for each megabyte, and cannot be read meanwhile. A crash part-way can leave a gap, which is logged as damage and stays until the pack is next rewritten.
