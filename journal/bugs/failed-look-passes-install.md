# Guards of `install.sh` and `restore` took a failed look for a missing file

- **Found by** an independent reading of the code, and then shown by our test.
- **How it showed:** If the installed settings, the count of authorities or the mark `formatted` could not be read, an install passed the checks that need them.
  By reading, `restore` could leave one of a host's two nodes out, and a coordinator could set its log aside without its snapshot.
- **Cause:** `Path::exists`, and errors that were dropped.
- **Fix:** Only "not found" means missing, and any other error ends the command. Settings that can be read and are damaged are still replaced.
- **Test:** `no_check_of_an_install_takes_a_failed_look_for_a_missing_file`. The two other places have none.
- **Cost:** Installed settings on a bad sector need `--force`.
