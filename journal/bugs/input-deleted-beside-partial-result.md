# Notaries deleted a job's input although its result was not whole

- **Found by** an independent check of 0.8.0, on reading [the restore of rolling copies](rolling-backup-loses-job.md).
- **How it showed:** The ledger was newer than most disks, and called the job finalized. The notaries deleted its input as they started.
- **Cause:** They took the ledger's word that the result was stored. Its copies had been counted, but on disks that had gone back since.
- **Fix:** A notary that has input to delete first lists the job on the others, and deletes nothing until it has seen each file of the result.
  **Such a job still does not run again by itself.** A finalized ledger has forgotten the order of the input's parts.
- **Test:** `no_input_is_deleted_until_each_file_of_its_result_has_been_seen`.
- **Cost:** Each notary lists each finalized job once on every other, about 64 MB for 400,000 files by arithmetic. While a result has lost files, its input takes room until the job is deleted.
