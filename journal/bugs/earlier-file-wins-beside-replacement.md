# A whole restore went back to an earlier day if it began on a replacement

- **Found by** an independent check of 0.8.0.
- **How it showed:** A replacement took its predecessor's file of Tuesday, made by 0.3.0, and the other hosts had Monday's. The grid started on Monday's ledger, and the replacement stayed out as forked.
- **Cause:** The newest log among the *voters* campaigned, and the replacement was none. Only what a member had applied could stop that, and 0.3.0 did not record it.
  Nor did a log of 0.3.0 show that it was a copy, so the restored disks passed for intact. A first fix that overlooked this changed nothing.
- **Fix:** `assay restore` marks such a log as a copy. If no disk is intact, no voter campaigns while a listed member has a newer log. That member then leads, [as it did with later files](replacement-stops-restore.md).
  This only takes an election away. The one in its place needs every listed member, fenced, and a log with all that any has applied. An equal, older or empty log changes nothing.
- **Test:** `the_newest_log_wins_although_a_replacement_has_it`; `the_backups_of_earlier_releases_are_restored`; [the script](../../tests/known-bugs/earlier-file-wins-beside-replacement), with 0.3.0.
- **Cost:** If the replacement's log is the newest, a dead host must be started on an empty disk even for `cluster recover`, as with later files.
