# A counted URL that was gone failed every later sheet

- **Found by** an independent check of release 0.9.0.
- **How it showed:** A sheet listed last month's URL, which the archive had withdrawn, beside a new sample. It exited with 1 at every run.
- **Cause:** Only local files could count as gone.
- **Fix:** A URL that its server refuses is gone, and is known by its address.
- **Test:** `a_file_is_known_by_its_contents_and_one_that_is_gone_by_its_whole_address`.
- **Cost:** A server that does not answer at all still fails its samples, since it may only be down.
