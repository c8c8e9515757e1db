# Disks that were replaced during a backup did not get back what it needed

- **Found by** an independent check of the operator's tools.
- **How it showed:** A job ended during a backup, and two disks were replaced in turn before they were saved. The backup was called complete, and lacked that job's input.
- **Cause:** Repair copied only what the present ledger needs. The backup's ledgers are older.
- **Fix:** During a backup, a notary that has not caught up copies its share of all that the others hold. That also covers a disk that is restored from an earlier backup.
- **Test:** `disks_that_are_replaced_in_turn_during_a_backup_get_back_what_its_ledger_needs`.
- **Cost:** A notary that restarts or misses a write during a backup has every store listed before it is ready again. One request is new.
