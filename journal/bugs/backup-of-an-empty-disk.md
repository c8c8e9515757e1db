# A backup was "complete" with a notary that had nothing yet

- **Found by** an independent check of the operator's tools, by reading.
- **How it showed:** A notary was started on an empty folder, as when its disk is not mounted. `backup-host` saved that.
- **Cause:** It looked only for the folder `store`, which the notary makes itself.
- **Fix:** A notary that finds its store empty keeps the file `REFILLING` until it has caught up and knows of no loss. `backup-host` waits 20 s for that to go, and then refuses.
- **Test:** `a_notary_whose_disk_is_not_mounted_is_not_saved`.
- **Cost:** After a real loss, a new disk is saved only once the lost jobs, or that file, are deleted.
