# A pipeline's compressed input was uploaded before it proved too large

- **Found by** an independent check of 0.7.0, as a lead, and then shown by our test.
- **How it showed:** A small file of zstd made over 262,144 parts, and was refused only after a minute of uploading.
- **Cause:** The check before the upload went by the packed size.
- **Fix:** The first MiB of the largest compressed file gives a ratio. If twice that guess would not fit, the files are cut once with nothing uploaded, and the real parts decide.
- **Test:** `a_pipelines_input_that_has_too_many_parts_only_once_unpacked_is_refused_before_its_upload`.
- **Cost:** Input near a limit is read twice. Pipes and URLs, which cannot be read twice for free, and files that begin far less compressibly than they go on, are still refused late.
