# Old notaries kept the copies that had moved to new ones

- **Found by** reading the guide to growing a grid.
- **How it showed:** After a grid of three had grown to five, its first disks were as full as before.
- **Cause:** Nothing deleted a copy of a result that was still needed.
- **Fix:** A notary whose share is complete deletes its copy of a result that it does not own, once each owner has read its own back. It waits during a backup, and while any notary has newer settings or does not answer. It looks ten minutes after its start, and then daily. Running jobs' copies go when the job ends.
- **Test:** `old_notaries_give_up_the_copies_that_have_moved_once_that_is_safe`.
- **Cost:** Each moved object is read once on each owner. A stand-in's fourth copy no longer stays.
