# An upload from 0.4.0 counts as empty

- **Found by** an independent check of restores and upgrades.
- **How it showed:** An open upload held 92 MB of a disk of 200. After the upgrade a job was granted 116 MB, and the two waited for each other.
- **Cause:** Earlier formats charged parts only under a quota, and the migration takes that charge for the upload's size.
- **Fix:** A notary that starts has the ledger charge every part that it holds of an open upload. That works in every format. From format 6, a part whose charge is refused counts as another program's file. See [the rule](../real-room.md).
- **Test:** `a_notary_that_starts_charges_the_parts_that_the_ledger_has_not_counted`.
- **Cost:** One question for each such part at each start. The upload's week begins again.
