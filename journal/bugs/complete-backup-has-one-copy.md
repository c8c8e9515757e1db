# A backup is called complete with a single good copy of a file, and says nothing of the damaged ones that it read (open)

- **Found by:** an independent check of 0.9.0's known issues.
- **How it showed:** A file was damaged on two of three hosts. The backup was "complete", and two of its three files did not restore the result.
- **Cause:** `end-backup` takes the union of what the hosts saved, and `backup-host` tells no notary of a bad copy.
- **Fix:** none has been tried yet. This is the proposal. Count the copies, and require two where the grid keeps two. Have the notary repair what `backup-host` finds. That costs a second save after damage.
- **Test:** `complete_backup_has_one_copy`, which is expected to fail.
