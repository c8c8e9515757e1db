# A protein, or a primer shorter than k, was reported as absent

- **Found by** an independent check of 0.8.0.
- **How it showed:** `result query --fasta` printed `0 0 0`, even for 20 bases of a read.
- **Cause:** A sequence with no k-mer got the figures of one with no solid k-mer.
- **Fix:** It gets `NA`, or `null` in JSON, and a warning. The command fails if no sequence can be looked up. It does not fail for one, since a file of reads often has a few short ones.
- **Test:** `no_figure_is_printed_that_could_pass_for_an_absence`.
- **Cost:** Programs must expect `NA` in those rows.
