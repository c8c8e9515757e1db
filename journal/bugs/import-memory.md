# An import of `zstd --long` files took a notary well beyond 3 GB

- **Found by** an independent check of the clients.
- **How it showed:** 32 such files raised the peak of a notary with 16 cores by 4.4 GB.
- **Cause:** Two files were read for each core, and nothing counted their decoders' 128 MiB.
- **Fix:** At most eight zstd or xz files of one input are decoded at once, on a notary, in the client and in `assay reference`. Pipes are not counted.
- **Test:** `only_a_few_files_with_large_windows_are_decoded_at_once`.
- **Cost:** An input of many zstd or xz files uses at most eight cores of each machine to decode them.
