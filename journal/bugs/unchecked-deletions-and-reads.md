# Four smaller places took "cannot tell" for an answer

- **Found by** going through every place on the servers that deletes, and by an independent reading.
- **How it showed:** Only the second was seen on a grid, as stray folders among the settings.
- **Cause:** A start deleted any file with a `#` in its name at the top of the store's disk, which may be shared. A draft of the operator's folder that could not be cleared was committed with the next change.
  A restore took an unreadable `FORMAT` for none. A store whose disk dropped out while it was taken in looked empty, and so fully copied.
- **Fix:** At the top of the store only `FORMAT#N` is deleted. The other three now fail, and change nothing.
- **Test:** `a_start_deletes_only_the_stores_own_unfinished_files`. The other three have none.
- **Cost:** None.
