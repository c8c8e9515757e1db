# One damaged byte in `INCARNATION` kept a coordinator out

- **Found by** an independent check of the operator's tools.
- **How it showed:** In a grid that had once been restored, the coordinator took itself for `original` and waited for ever. The status advised restoring the two healthy hosts.
- **Cause:** A damaged file was read as none, and none means the first incarnation.
- **Fix:** A ledger whose name is damaged is set aside like any damaged ledger, and the coordinator joins afresh. A lone one stops, and says that the notary has a copy of the file.
  Keeping the ledger and joining whoever is at work would have let an abandoned history in.
- **Test:** `a_restored_grids_host_catches_up_from_an_abandoned_backup_and_from_a_damaged_name`.
- **Cost:** The ledger is copied again. A file that is missing still means `original`, since a grid that was never restored has none.
