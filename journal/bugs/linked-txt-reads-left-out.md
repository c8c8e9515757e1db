# A link to reads was left out of an archive as a note

- **Found by** an independent check.
- **How it showed:** A tar had `s_1_1_sequence.txt`, and its mate as a link. Half of the reads were counted, with a warning that the mate was "no reads".
- **Cause:** A link was judged as a file with no contents, and an empty `.txt` passes for prose.
- **Fix:** A link is left out only if its name alone shows it to be a note. A sparse member is always refused.
- **Test:** `what_may_hold_reads_is_never_left_out`.
- **Cost:** A link called `notes.txt` is refused.
