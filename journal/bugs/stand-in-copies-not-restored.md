# Replacing disks in turn beside absent notaries lost a result

- **Found by** an independent check of the core.
- **How it showed:** Two notaries of four were down while a job was finalized. A third was ready on a new disk with 48 of its 63 files, and after the next disk the result was lost.
- **Cause:** A save puts copies on stand-ins, and repair restored only what a notary owns.
- **Fix:** Until it has first caught up, a notary also copies each object that is short of a quorum among those that answer, if a save would put it there.
- **Test:** `a_new_disk_gets_the_copies_that_its_notary_held_for_absent_owners`.
- **Cost:** A notary that restarts beside a silent one may copy part of that one's share before it is ready.
