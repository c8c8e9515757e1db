# A compressed copy was counted twice unless it was named as usual

- **Found by** an independent check of 0.7.0, as a lead, and then shown by our test.
- **How it showed:** `a.fq` beside `a.fq.GZ` or `a.fq.zstd` doubled every count. So did gzip beside bgzip of one name, and a copy under another name.
- **Cause:** [Our fix](compressed-copy-counted-twice.md) compared only files whose names differed in one of five endings.
- **Fix:** Local files are one if they are packed in different ways and unpack to the same bytes. The packing is told by content, and names decide nothing.
  Of URLs, sources and datasets only a name, a size and a count are known. For those, endings now count in any case, and there are eleven. No wider rule is safe there: mates have equal counts, and so have `lane1/000.fq.gz` and `lane2/000.fq.gz`.
- **Test:** `a_copy_that_is_packed_otherwise_is_refused_whatever_it_is_called`.
- **Cost:** If packings are mixed, 64 KiB of every file are unpacked first. Two samples that are equal by chance need `--allow-repeats` if only one is compressed. Our test of checksums gave one file in five packings, and needs it too.
