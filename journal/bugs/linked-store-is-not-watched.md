# A store on a disk of its own was neither probed nor measured

- **Found by** an independent check.
- **How it showed:** With `store` linked elsewhere, a dead disk left the status at "all its copies". A hung one stopped every job on a grid of two sites, and a full one raised no alert.
- **Cause:** The probe and the gauges used the notary's own folder.
- **Fix:** Notaries [watch the disk that holds the store](../seen-copies.md) too. The gauges show the fuller of the two.
- **Test:** `a_store_on_a_disk_of_its_own_is_probed_and_measured`.
- **Cost:** Two more syncs a second on such a disk, which cannot be unmounted while its notary runs.
