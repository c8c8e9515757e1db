# A file on the standard input that was overwritten was counted as a mixture

- **Found by** an independent check of the fixes for input.
- **How it showed:** `job submit - < FILE` gave a checksum that no file had.
- **Cause:** [The check for changes](file-replaced.md) covered only files that are named.
- **Fix:** On Unix, a file on the standard input is read with the same check, and has the same identity.
- **Test:** `a_file_on_the_standard_input_that_changes_is_refused`.
- **Cost:** None.
