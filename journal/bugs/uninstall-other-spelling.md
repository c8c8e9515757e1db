# `worker uninstall` left the login entry if the folder was spelt in another way

- **Found by** an independent check of the clients and the worker's commands.
- **How it showed:** After `install --dir pc/`, `uninstall --dir pc` said that the worker would not start at login. A packaged worker computed again at the next one.
- **Cause:** The entry's folder was compared as text. `worker start`, `worker leave` and the page used the same comparison.
- **Fix:** The folder is read out of the entry, and both paths are resolved. So entries of earlier releases are found too.
- **Test:** `uninstall_finds_the_login_entry_however_the_folder_is_spelt`. The same change for Windows and macOS has not run there.
- **Cost:** None.
