# FASTQ that followed FASTA in one stream had its qualities counted as bases

- **Found by** an independent check of the clients.
- **How it showed:** `zcat *.gz | assay job submit -` gave 2,876 solid k-mers that were in no read.
- **Cause:** In FASTA, every line that did not begin with `>` was sequence.
- **Fix:** A sequence may not have `@` or `>`, nor may a line of FASTA begin with `+`.
- **Test:** `fastq_after_fasta_is_refused_at_its_line`, and `a_file_that_is_damaged_or_joined_at_random_is_refused_or_read_rightly`, in `crates/core/program/tests/damage.rs`.
- **Cost:** The parser looks at each base once more, with vector instructions.
