# A study's status showed a missing file's local path to every token

- **Found by** an independent check of release 0.9.0.
- **How it showed:** The reason for a lacking sample was the client's own message.
- **Cause:** It was shown as it had been stored.
- **Fix:** Others see a fixed sentence, and files' names without their folders.
- **Test:** `a_pool_leaves_no_sample_out_and_a_status_shows_what_is_gone_but_no_folder`.
- **Cost:** None.
