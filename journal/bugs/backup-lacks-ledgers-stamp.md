# A backup succeeded, and could not be restored

- **Found by** an independent check of the operator's tools in 0.6.0.
- **How it showed:** A running coordinator's `FORMAT` file was missing. `backup-host` succeeded, and `restore` refused its file.
- **Cause:** The labels were copied from the folder, where they existed.
- **Fix:** They are written from what the coordinator knows.
- **Test:** `the_backup_of_a_coordinator_that_has_lost_its_stamp_can_be_restored`.
- **Cost:** None.
