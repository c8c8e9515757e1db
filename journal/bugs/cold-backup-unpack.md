# The runbook's steps found nothing in its own cold backup, and no ledger once every host had retired

- **Found by** an independent check of the operator's tools.
- **How it showed:** `tar` said "Not found in archive" of a store that the backup had. And a backup whose coordinators had all been retired gave a grid that never started.
- **Cause:** The cold backup's names began with `./`. Of a retired host's file, only the store was unpacked, and into a folder that might not exist.
- **Fix:** The cold backup has the names that `backup-host` gives. The runbook makes that folder, and unpacks a retired host's ledger if no other host has one.
- **Test:** `the_manuals_cold_backup_restores_a_host_and_a_retired_hosts_store`. [`assay restore`](../incarnations.md) has since replaced those commands.
- **Cost:** None.
