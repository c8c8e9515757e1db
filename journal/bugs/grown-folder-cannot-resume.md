# An import whose folder had gained an object advised a resumption that was refused

- **Found by** an independent check of the clients.
- **How it showed:** A new `_SUCCESS` and a notary's restart ended the import. The same command with the printed key was refused.
- **Cause:** The folder is other input then, and stopping is right. The advice did not say so.
- **Fix:** The error says that a file was added, removed or replaced, and that changed input needs no key.
- **Test:** `an_object_that_changes_is_refused_though_its_server_ignores_conditions`
- **Cost:** None.
