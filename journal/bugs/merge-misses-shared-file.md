# A sum counted a shared file twice, if one copy was compressed or 0.5.0 had recorded none

- **Found by** an independent reading of 0.6.0, and then shown by our test.
- **How it showed:** One result had `june.fa` and another `june.fa.gz`, each among other files. Their sum was written with no word. So was any sum with a result that 0.5.0 had counted or merged locally.
- **Cause:** [The check](merge-counts-shared-file-twice.md) compared checksums of the compressed bytes, and took an empty list of files to mean that none was shared.
- **Fix:** Two files with as many records, whose names differ only in their folders and a compressor's ending, are taken for one. A result that does not name all its files is refused in a sum, and passes that doubt on to its own sums. A checksum of the unpacked reads would be exact, but no receipt that is already signed could get one. Reading the parents' receipts from their folders would work only until those are moved.
- **Test:** `a_sum_is_refused_if_it_has_a_compressed_copy_or_a_result_that_names_no_files`.
- **Cost:** A running sum of 0.5.0 must be made again from its fetched results, or needs `--allow-repeats` each time. A copy that was both renamed and compressed is not seen, nor one that was compressed anew under the same ending: two runs that are cut to equal numbers of reads look the same.
