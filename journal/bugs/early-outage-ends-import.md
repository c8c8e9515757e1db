# An archive's outage ended an import that had saved no part yet

- **Found by** an independent check of the clients.
- **How it showed:** After about 40 s the client exited with 1, though the guide says that such an archive is waited for.
- **Cause:** The client waits out outages only once a part is saved, so that a wrong address is reported. A large first part takes long.
- **Fix:** It also waits for a server that had sent bytes before it failed.
- **Test:** `an_archive_that_goes_down_before_a_part_is_saved_is_waited_for`
- **Cost:** None.
