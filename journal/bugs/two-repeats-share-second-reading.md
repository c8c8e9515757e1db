# Of two overlapping repeats of an older import, one failed

- **Found by** an independent attack on the fixes for 0.7.0.
- **How it showed:** The later said "there is no such job".
- **Cause:** They share the upload of [the second reading](../older-readers.md), and the first to finish gave it up.
- **Fix:** A reading whose upload is gone begins again. A key for each client would leave an upload behind whenever one is killed.
- **Test:** `a_second_reading_outlasts_a_twin_that_gives_up_their_upload`.
- **Cost:** The later downloads the files once more.
