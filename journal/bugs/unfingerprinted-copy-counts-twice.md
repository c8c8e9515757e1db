# Two kinds of copy counted twice in spite of fingerprints

- **Found by** an independent check, before release 0.9.0.
- **How it showed:** `a.fq.gz` counted again beside a dataset, source, result or import of `a.fq` that release 0.8.0 had read. That release refused it. FASTQ with `+name` lines also counted beside its copy with a bare `+`.
- **Cause:** We deleted the comparison of names, and took unequal checksums for proof that two files differ. And the fingerprint had the third line of each read.
- **Fix:** Where either file has no fingerprint, `SeenFiles` compares names without their compressors' endings. The third line is hashed as a bare `+`.
- **Tests:** `what_was_stored_without_a_fingerprint_is_compared_by_what_it_has`, `a_name_after_the_plus_changes_no_fingerprint`.
