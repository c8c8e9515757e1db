# A pooled count left out a sample whose result was gone

- **Found by** an independent check of release 0.9.0.
- **How it showed:** A result was deleted or expired while its reads were kept. `job submit study:STUDY` warned, and signed a count of the others.
- **Cause:** Every sample with no result was set aside.
- **Fix:** Such reads are pooled. Any other lacking sample, or one of a sheet that has not ended, fails the command, unless it has `--allow-lacking`.
- **Test:** `a_pool_leaves_no_sample_out_and_a_status_shows_what_is_gone_but_no_folder`.
- **Cost:** A script that pools a study with lacking samples needs the flag.
