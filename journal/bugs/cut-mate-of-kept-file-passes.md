# A cut mate is counted beside one that a study has kept (open)

- **Found by:** an independent check of the rules for [mates](../evidence-of-cuts.md) and [shared reads](../shared-reads.md).
- **How it showed:** a study had kept R1. A sheet listed a cut R2 too, in a row of its own, and it was counted.
- **Cause:** a kept mate is looked for only through a sheet's column of mates, and by its file's name.
- **Fix:** none has been tried. A lane would have to keep its first read's name.
- **Test:** `cut_mate_of_kept_file_passes`, which is expected to fail.
