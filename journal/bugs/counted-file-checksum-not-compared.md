# A checksum that was added for a counted file was not compared

- **Found by** an independent check of release 0.9.0.
- **How it showed:** A cut file was counted, and the sheet was then given its source's checksum. For a URL, or a file that was gone, it exited with 0 and a warning.
- **Cause:** The client only compared what it read anyway.
- **Fix:** A study records each checksum that has been compared. For any other it reads the file again, or uses the recorded SHA-256. If it can do neither, the sample is refused.
- **Test:** `a_checksum_that_is_added_to_a_sheet_is_compared_or_else_the_sheet_fails`.
- **Cost:** An MD5 of a file that is gone is refused if release 0.9.0 counted it, since that recorded none.
