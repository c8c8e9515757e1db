# A renamed copy counted twice beside a dataset or a result of 0.8.0

- **Found by** an independent check of release 0.9.0.
- **How it showed:** `march.fq.gz` was added to a dataset that had it as `a.fq`, and to that job's result, with no warning.
- **Cause:** Such a file has no fingerprint, and only files of one stem were compared by their numbers of reads.
- **Fix:** Where a fingerprint is lacking, an equal number of reads is refused, whatever the names. The guesses from names are deleted.
- **Test:** `what_was_stored_without_a_fingerprint_is_compared_by_what_it_has`.
- **Cost:** Mates that are added later, chunks of one size, and genomes of one record need `--allow-repeats` beside such data.
