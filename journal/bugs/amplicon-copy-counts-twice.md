# An amplicon counted twice beside its copy without primers

- **Found by** an independent check of the first samples of reads, before their release.
- **How it showed:** 8 loci of 12 passed, with the same unique names in both files.
- **Cause:** All reads of an amplicon have one mark. Trimming changed it in all at once, or else it was dropped as a primer that mates might share.
- **Fix:** A sample records which mates its headers name. Where two files cannot be mates, common marks count, also if they differ. Reads whose headers name no side, as SRA's, can still be missed.
- **Test:** `an_amplicon_without_its_primers_is_a_copy_and_its_mate_is_none`.
