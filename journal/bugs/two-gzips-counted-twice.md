# Two gzips of one file were counted twice

- **Found by** an independent check of [an earlier fix](copy-hidden-by-its-name.md).
- **How it showed:** Copies at levels 1 and 9 doubled every count, with no warning.
- **Cause:** Files of one compressor and ending were taken to be packed alike, and left to their checksums, which differed.
- **Fix:** They are packed alike only if their sizes and first 64 KiB are equal too.
- **Test:** `a_copy_that_is_packed_otherwise_is_refused_whatever_it_is_called`.
- **Cost:** Of several compressed files, 64 KiB each are unpacked first. URLs are still compared only by checksums and names.
