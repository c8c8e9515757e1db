# One 404 from a proxy left a result's file out of a backup

- **Found by** an independent check of backups and restores.
- **How it showed:** The backup was called complete, and the grid that was restored from it had lost data.
- **Cause:** A listed object that answered 404 was taken for deleted garbage if a later request worked.
- **Fix:** It is left out only if a second listing no longer has it. Otherwise it is asked for again, and after four tries the backup fails. The stamp is never left out.
- **Test:** `a_backup_skips_no_object_for_a_404`.
- **Cost:** One more listing for a job that has such objects.
