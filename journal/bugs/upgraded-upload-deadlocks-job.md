# An upload from 0.4.0 counts as empty

- **Found by** an independent check of restores and upgrades.
- **How it showed:** An open upload held 92 MB of a disk of 200. After the upgrade a job was granted 116 MB, and the two waited for each other.
- **Cause:** Earlier formats charged parts only under a quota, and the migration takes that charge for the upload's size.
- **Fix:** A notary that starts has the ledger charge every part that it holds of an open upload. That works in every format. From format 6, a part whose charge is refused counts as another program's file. See [the rule](../real-room.md).
- **Test:** `a_notary_that_starts_charges_the_parts_that_the_ledger_has_not_counted`.
- **Cost:** One question for each such part at each start. The upload's week begins again.
- **Still open:** [The script](../../tests/known-bugs/upgraded-upload-deadlocks-job) hung again in one of our last three runs. The upload was counted, and the job had outgrown its claim, so it should have failed.
  The disk's measure had fallen by 5 MB during the run. We take it that the ledger saw a shrunken store, for which a job waits: it asks only whether the job's *next* output would have fitted, and not the whole result. No fix has been tried.
