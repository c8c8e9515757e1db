# A backup of a bucket was called complete with a damaged object in it

- **Found by** reading the backup of buckets.
- **How it showed:** In a test, an object whose bytes had changed was saved without a word. The operator could then have thrown away the last backup that had it whole.
- **Cause:** The backup copied bytes, and nothing else reads a bucket back. Disks are read back by their notaries, and their backups hold each object several times.
- **Fix:** Each object is checked against its name as it is saved. A damaged one fails the backup, which names it.
- **Test:** `a_backup_does_not_save_a_damaged_object_of_the_bucket`.
- **Cost:** One hash of the bucket. No backup can be made until that object is restored, or its job is deleted.
