# `assay reference` passes its limits on memory and scratch space

- **Found by** an independent check of the clients.
- **How it showed:** Four `zstd --long` files with `--memory 256MB` took 610 MB. Shallow reads at k = 15 needed 1.6 bytes of disk a base, where the guide says under one.
- **Cause:** Each thread is allowed 40 MiB besides its kernel, but a decoder may take 128. All of a stage's outputs are kept until the next stage has ended.
- **Fix:** Decoders of zstd and xz files get their share of `--memory`, and fewer run at once. Each stage runs from its last task to its first, and cuts the scratch files of the stage before short as it goes. On shallow reads the folder's peak, result included, was 0.6 to 1.3 bytes a base for k from 11 to 31, and at most 0.6 more than the result.
- **Test:** [reference-limits](../../tests/known-bugs/reference-limits), which must now pass.
- **Cost:** Such files are read by fewer threads when `--memory` is small.
