# A notary on a new disk was ready without its share if it restarted

- **Found by** an independent check of the fixes.
- **How it showed:** Beside a dead notary that had the only copies of an upload's parts, it was rightly not ready, and after a restart it was.
- **Cause:** The fix of [notaries-written-off](notaries-written-off.md) called a disk new only if that process had found it empty.
- **Fix:** It is new for as long as [its mark](backup-of-an-empty-disk.md) is there.
- **Test:** `a_new_disk_waits_for_a_dead_notary_however_often_it_restarts`.
- **Cost:** None.
