# One `N` ended a whole query

- **Found by** an independent review, with a real viral sequence.
- **How it showed.** No count was printed, because 62 of 970 k-mers had an `N`.
- **Cause.** Any letter but A, C, G and T was taken for a typing error.
- **Fix.** A k-mer with any of IUPAC's letters for an uncertain base gets 0, and keeps its line, so that answers stay aligned with questions. `--fasta` leaves it out, as counting does.
- **Test.** `an_n_spoils_only_the_kmers_that_hold_it`
- **Cost.** None.
