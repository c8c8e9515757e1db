# An earlier version of a study showed a deleted result as counted

- **Found by** an independent check of release 0.9.0.
- **How it showed:** `study status NAME@1` said "4 of 4 counted", and its fetch failed.
- **Cause:** The status repeated what had been signed.
- **Fix:** It shows such a sample as lacking. The signed list stays as it was.
- **Test:** `a_pool_leaves_no_sample_out_and_a_status_shows_what_is_gone_but_no_folder`.
- **Cost:** None.
