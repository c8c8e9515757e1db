# Another study's list took a sample's key

- **Found by** an independent check of [an earlier fix](old-list-sheet-second-job.md).
- **How it showed:** 0.6.0 had submitted `control,@lanes.txt`. Another sheet that was written alike was refused, or got a second job.
- **Cause:** The list's key names no folder, and was final once it was in use. URLs were not compared at all.
- **Fix:** Such a key serves only if its job has the same URLs, or local files of the same contents. Otherwise the sample has the keys of its own files. Those also go before a list's unfinished upload.
- **Test:** `the_key_of_another_studys_list_takes_no_sample`.
- **Cost:** Local files of the other study's sizes are read once more. Queries and pipes have [a fix of their own](list-key-takes-query-or-pipe.md).
