# A sound job of an earlier release is refused if its input was cut otherwise

**This bug is open.**

- **Found by** an independent check of the clients in 0.7.0.
- **How it shows:** The exact repeat of 0.4.0's import of several files is refused as perhaps misread. So is a doubted count that is repeated without its `--input-size`, or with local files for its URLs.
- **Cause:** Equal parts are the only proof that two releases read the same records, and the old job's parts are gone.
- **Fix:** None has been built. It takes each earlier release's way of cutting. Believing checksums instead [gave wrong answers](checksums-overrule-other-parts.md) twice.
- **Test:** `known_bug_a_sound_job_is_found_though_an_earlier_release_cut_it_otherwise`, which is expected to fail.
- **Meanwhile:** follow the job with `assay job wait`, or run it under another key.
