# A file from `zstd --long=30` was called corrupt

- **Found by** an independent check of the clients.
- **How it showed:** It is legal, and was refused with no way round.
- **Cause:** A decoder may take 128 MiB, and all its errors were called corruption.
- **Fix:** The refusal says why, and gives the pipe that works.
- **Test:** `a_zstd_window_that_is_too_large_is_not_called_corrupt`
- **Cost:** None.
