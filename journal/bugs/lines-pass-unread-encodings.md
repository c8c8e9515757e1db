# `split = "lines"` took UTF-16, and data that was gzipped twice, for text

- **Found by** an independent check of clients and connectors.
- **How it showed:** The word count was finalized with every letter as a word, or with the words of compressed bytes.
- **Cause:** Only the parser of FASTA and FASTQ looked at how the unpacked data begins.
- **Fix:** Both readers share that check, which also knows UTF-32. CRs and UTF-8's mark still reach the kernel, as the guide now says: a line may be binary, and removing a byte would be a wrong answer of its own.
- **Test:** `lines_in_a_wide_encoding_or_compressed_twice_are_refused_unless_bytes_are_wanted_as_they_are`.
- **Cost:** Binary lines that begin like those need `inflate = false`.
