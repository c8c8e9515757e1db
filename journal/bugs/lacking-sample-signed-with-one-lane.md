# A sample whose first lane was refused was later signed with its second alone

- **Found by** an independent check of release 0.9.0.
- **How it showed:** April's lane was damaged, or its upload was interrupted. May's sheet listed only May's lane, and exited with 0.
- **Cause:** Nothing recorded which files a lacking sample had been given.
- **Fix:** A sheet records its files before it sends them. A later one must list them, or give `--drop-unsent`. [The rule](../sheets-as-changes.md).
- **Test:** `no_sheet_passes_over_a_lane_that_was_refused_or_brings_back_one_that_was_cancelled`, and `the_files_of_a_sheet_that_was_killed_are_not_forgotten`.
- **Cost:** One more entry in the log for each sheet. A mistyped path that is then corrected needs the flag, unless the whole sheet was refused.
