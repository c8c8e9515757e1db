# A restored ledger's own backup stayed open, so nothing was freed

- **Found by** an independent check of the operator's tools.
- **How it showed:** A whole restore began on a host that was being drained, and the others had files of an earlier day. The status said that a backup was under way from then on, and a deleted result stayed on the disks.
- **Cause:** By reading: only a coordinator that was restored from that very backup ended it, and only while a copy of the ledger was due. The others took it for a new backup, and made their copies.
- **Fix:** If the log has gone back, the leader ends such a backup before it logs anything else. A power cut ends none.
- **Test:** `a_restored_ledgers_own_backup_ends_before_any_host_can_take_part_in_it`.
- **Cost:** A forced recovery that may have lost commits also ends a backup whose ledgers are not all copied yet.
