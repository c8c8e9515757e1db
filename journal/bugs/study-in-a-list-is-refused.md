# `study:STUDY` in a list was taken for a missing file

- **Found by** an independent check of release 0.9.0.
- **How it showed:** Python makes such a list by itself for some hundreds of files, so a study could not stand among them.
- **Cause:** Studies were looked up before lists were read.
- **Fix:** Lists are read first.
- **Test:** `kept_reads_are_pooled_and_counted_at_another_k_with_no_file_at_hand`.
- **Cost:** None.
