# A file that was overwritten while an archive sent it was imported as a mixture

- **Found by** an independent check of the clients.
- **How it showed:** 26,497 reads of the old file and 23,503 of the new were finalized, under a checksum that no file ever had.
- **Cause:** A reply's version is in its headers, which come before its body, and nothing looked again.
- **Fix:** When a notary has read its share, or found a file malformed, it asks for one more byte of each file that it opened, and compares the version. A server whose versions count whole seconds can hide a change within the second of the last one.
- **Test:** `a_file_that_is_overwritten_while_it_is_sent_is_refused_and_not_taken_for_malformed`, in `crates/nodes/assay/tests/cluster/imports.rs`.
- **Cost:** One more request for each file and share. A file must stay as it is until its share ends.
