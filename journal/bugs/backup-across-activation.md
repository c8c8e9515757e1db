# A backup of a store that was being migrated lacked files

- **Found by** an independent check of the operator's tools, with the pretend next release. This release has no migration that could show it.
- **How it showed:** A format was activated while `backup-host` read the store. The backup was called complete, and after its restore a result was lost.
- **Cause:** A file that goes between its listing and its reading is taken for garbage. The migration had only renamed it.
- **Fix:** `backup-host` is refused while the store's format is below the active one, and fails if another is activated before it has finished.
- **Test:** `no_store_is_saved_while_it_is_being_migrated`.
- **Cost:** A host cannot be saved during its migration. One more field in a reply.
