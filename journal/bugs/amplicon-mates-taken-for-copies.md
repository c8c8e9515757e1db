# An amplicon's honest mates were refused as copies

- **Found by:** an independent check of the rules for [mates](../evidence-of-cuts.md) and [shared reads](../shared-reads.md).
- **How it showed:** mates with headers such as `@SRR1.1 1:1101:5:6/2` were refused as one file given twice. The new rule had caused it.
- **Cause:** any comment that began with `1:` or `2:` was taken for Illumina's side. Here it is the lane.
- **Fix:** the side must be followed by `N` or `Y`, as Illumina's is.
- **Test:** `the_mates_of_an_amplicon_are_not_taken_for_copies`.
