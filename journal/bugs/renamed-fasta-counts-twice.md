# Open: a renamed copy without its qualities counts twice

- **Found by** an independent check of release 0.9.0.
- **How it showed:** Reads beside a FASTA copy with other names are all counted twice.
- **Cause:** Only their bases are left, and related assemblies, amplicons and libraries without duplicates share those too.
- **Fix:** None. [The journal](../shared-reads.md#what-it-misses) has the other misses, and why.
- **Test:** `renamed_fasta_counts_twice`, which is expected to fail.
