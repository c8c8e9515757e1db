# `restore` put a damaged ledger in the place of a sound one

- **Found by** an independent reading of 0.6.0, and then shown by our test.
- **How it showed:** The command said that the host was restored. A grid's only coordinator cannot start on such a ledger. Its earlier files were kept.
- **Cause:** Only `backup-host` read the ledger back. A tar file has no checksum of its contents, and a copy of a stopped host was never checked.
- **Fix:** `restore` reads the ledger before it replaces anything. If other hosts can give the ledger, it restores the store alone. Otherwise it refuses. Refusing always would have put a sound store out of reach.
- **Test:** `a_damaged_ledger_replaces_no_grids_only_one`; `one_host_is_restored_without_its_damaged_ledger_and_keeps_its_list_of_revocations`.
- **Cost:** The temporary folder needs room for a copy of the log.
