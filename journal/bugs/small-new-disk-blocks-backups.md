# No backup could be completed once a new disk was too small for its share

- **Found by** an independent check of 0.8.0.
- **How it showed:** A host was replaced by one with a smaller disk. Jobs went on, but `backup-host` there always said that the notary did not have its share yet.
- **Cause:** The mark `REFILLING` went only when the whole share was there. `CATCHING-UP` had an exception for a full disk.
- **Fix:** `REFILLING` also goes if the disk is full, no data is known to be lost, and the disk is older than the open backup, if there is one. Every copy that existed when a backup began is then in its holder's file.
  `backup-host` still fails if an object of the share has no good copy anywhere.
  The plain exception was weighed, and is unsafe: host C is saved, A is emptied and fills up, C stands in, and B is emptied and fills up. Each check passes, and no file has what only A and B held.
- **Test:** `a_new_disk_that_is_too_small_for_its_share_stops_no_later_backup`; `a_full_disk_counts_as_refilled_only_if_it_is_older_than_the_backup_and_nothing_is_lost`.
- **Cost:** If a disk is emptied during a backup and then cannot hold its share, that backup must be abandoned, and the refusal says so. A notary asks about the open backup once at each start, and four times a second in that state.
- **Since then:** [A count of what was really saved](../complete-backups.md) has replaced this fix's rule about the disk's age, and its second test.
