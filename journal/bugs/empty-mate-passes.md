# An empty mate, or a cut one beside index reads, was counted

- **Found by:** an independent check of the rules for [mates](../evidence-of-cuts.md) and [shared reads](../shared-reads.md).
- **How it showed:** an empty `RUN_2.fastq` passed beside its mate, if that one's headers named their side. A cut mate passed if a third file had the run's barcodes.
- **Cause:** an empty file was taken for a mate only if the other named no side. Files that began with one read were compared only if there were exactly two.
- **Fix:** the other's side may be the one in its file's name. Up to six files that begin with one read of a unique name are compared in pairs.
- **Tests:** `an_empty_mate_is_refused` and `a_cut_mate_is_refused_beside_index_reads_too`.
