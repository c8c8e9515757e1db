# A trimmed, filtered or renamed copy counted twice

- **Found by** an independent check of release 0.9.0.
- **How it showed:** Six usual copies of a FASTQ file, each given beside it, doubled its counts with no warning.
- **Cause:** A file's fingerprint is one sum over all its records, so any change hid the copy.
- **Fix:** [A sample of each file's reads](../shared-reads.md). [Some copies are still missed](renamed-part-counts-twice.md).
- **Test:** `a_trimmed_filtered_renamed_or_joined_copy_is_found`; `a_part_of_a_files_reads_is_refused_beside_it_wherever_that_is_and_no_receipt_has_its_sample`.
- **Cost:** 2.6 kB of the ledger for each file, and some of the parser's time.
