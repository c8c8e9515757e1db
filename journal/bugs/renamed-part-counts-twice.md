# Open: a renamed part of a file, without its qualities, counts twice

- **Found by** an independent check of release 0.9.0.
- **How it showed:** Half of a file's reads, as FASTA and with other names, are counted beside it.
- **Cause:** Only their bases are left, and related assemblies, amplicons and libraries without duplicates share those too.
- **Fix:** None. [The journal](../shared-reads.md#what-it-misses) has the other misses, and why.
- **Test:** `renamed_part_counts_twice`, which is expected to fail.
