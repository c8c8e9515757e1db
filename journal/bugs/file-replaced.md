# A file that was replaced during its upload gave a mixture of both versions

- **Found by** an independent check of the clients.
- **How it showed:** The result had reads of both, and the receipt had the old file's SHA-256.
- **Cause:** Each slice, and the checksum, opened the path anew, and nothing checked that it was the same file.
- **Fix:** After every read, the open file's device, inode, size and time of change are compared with those from the start. Side inputs are read in the same way. The saved parts are kept.
- **Test:** `a_file_that_is_replaced_rewritten_or_grown_is_not_read_on`, in `crates/core/program/tests/damage.rs`.
- **Cost:** One `fstat` for each read. A file that is only touched stops the upload too, which can be resumed.
