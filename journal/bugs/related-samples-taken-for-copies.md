# Two isolates' consensus in FASTQ was refused as a copy

- **Found by** an independent check of the first samples of reads, before their release.
- **How it showed:** So were two lists of an amplicon's distinct sequences. Release 0.9.0 took both.
- **Cause:** Any file with qualities was taken for reads, and these have the same sequences under the same names.
- **Fix:** Names that are not unique count only if a file with qualities has 500 records. A larger consensus, or numbered reads that were sorted, may still need `--allow-repeats`.
- **Test:** `related_assemblies_are_no_copies_but_a_file_that_joins_others_is`.
- **Cost:** More copies of very small files are missed.
