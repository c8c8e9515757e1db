# A published result showed its submitter's folders

- **Found by** an independent check of 0.8.0.
- **How it showed:** The page and the receipt had whole paths, with a login name and a study's.
- **Cause:** A file was recorded under the name by which it was given.
- **Fix:** The receipt of a job that began in format 8 names local files without their folders, and so does every page. The ledger keeps the paths, for owners. Cutting them at intake was weighed, but a job also lists the files of its older datasets.
  An earlier job's receipt keeps its bytes, and a command opens its side inputs by their paths, so those are signed. `job publish` warns of both.
- **Test:** `tests/cluster/publish.rs` searches the page and both receipts for the folder. `a_receipt_keeps_its_folders_only_if_its_job_began_before_format_8`.
- **Cost:** Files of one name in two folders differ in a receipt only by their sizes and checksums.
