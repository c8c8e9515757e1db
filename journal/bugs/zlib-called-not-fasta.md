# Zlib and unusual LZMA were refused with a false cause

- **Found by** an independent check of inputs and results.
- **How it showed:** They were called "neither FASTA nor FASTQ", or damaged.
- **Cause:** Neither has a magic number. We knew only the first bytes of LZMA's usual options.
- **Fix:** The parser of reads knows both headers. The reader of `lines` does not, since a line may begin with `x^`.
- **Test:** `what_cannot_be_read_is_refused_with_a_way_round`.
- **Cost:** None.
