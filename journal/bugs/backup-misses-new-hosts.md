# A backup was called complete without the hosts that had been added last

- **Found by** an independent check of the new backup steps.
- **How it showed:** `begin-backup` reached a coordinator that had missed an `add-host`. `end-backup` then said "is complete" with four of nine hosts unsaved, and the files lost a finalized result.
- **Cause:** The hosts to wait for came from the settings of whichever coordinator took the order.
- **Fix:** Each coordinator reports its settings' hosts with its copy of the ledger, and the newest revision counts. No store may be saved before all have reported.
- **Test:** `a_backup_that_old_settings_began_waits_for_the_hosts_of_the_newest`.
- **Cost:** One more command in the log.
