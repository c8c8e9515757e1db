# A restore that begins on a draining host takes a later day's file

- **Found by:** an independent check of 0.9.0's tools for operators.
- **How it showed:** a whole restore began on a host that was draining at the backup. Another host was given the next day's file, and that was accepted. The result that was to come back stayed deleted.
- **Cause:** a draining host's file has no ledger. So the restore's name had no point in the log, and no later file was compared with it.
- **Fix:** a whole restore cannot begin from a file with no ledger. That includes a host with only a notary.
- **Test:** `a_whole_restore_cannot_begin_from_a_file_with_no_ledger`.
