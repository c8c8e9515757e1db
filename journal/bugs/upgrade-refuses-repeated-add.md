# After the upgrade, `job add` refused the files that it had been given before

- **Found by** an independent check of upgrades.
- **How it showed:** "Source 0 has already been added, from other files". With a lost part, the upload could never be closed.
- **Cause:** 0.5.0 gave a source's parts a least size, also in uploads that 0.4.0 had opened. The ledger compares sources by their parts.
- **Fix:** Such an upload is cut as its release did. 0.5.0 may have finished a source of it, so a refusal is followed by one try with the larger parts.
- **Test:** `a_source_is_cut_as_by_the_release_that_opened_its_upload`. The second try has no test.
- **Cost:** A source that 0.5.0 added to an older upload is read twice when it is repeated, and sent once more.
