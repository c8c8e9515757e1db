# A finished source with no k-mer took another file

- **Found by** an independent check of 0.7.0, and then shown by our test.
- **How it showed:** `job add` said "saved", and the receipt named only the first file. The counts were right.
- **Cause:** The ledger knows a finished source by its parts, and neither file had any.
- **Fix:** Where there are no parts, the coordinator compares the files' sizes, records and checksums. Without checksums that still passed another file of the same size, so from 0.8.0 on it then compares their names.
- **Test:** `a_finished_source_with_no_kmer_takes_no_other_file`.
- **Cost:** None.
