# A reboot during a move to disks deleted the bucket's copy

- **Found by** an independent check of the operator's tools.
- **How it showed:** The host rebooted between the copy and its install, and afterwards every result was called lost. The bucket still had them.
- **Cause:** Under its old settings the notary took the copy into the bucket that it came from, and deleted it.
- **Fix:** The copy goes to `incoming/to-disks`, which a notary with a bucket leaves alone. The runbook also disables the services, since a grid that ran during the copy would write what that lacks.
- **Test:** `a_copy_that_is_meant_for_the_disks_outlasts_a_start_on_the_old_settings`.
- **Cost:** None.
