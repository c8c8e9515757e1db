# `assay reference` passes its limits on memory and scratch space

**This bug is open.**

- **Found by** an independent check of the clients.
- **How it showed:** Four `zstd --long` files with `--memory 256MB` took 610 MB. Shallow reads at k = 15 needed 1.6 bytes of disk a base, where the guide says under one.
- **Cause:** Each thread is allowed 40 MiB besides its kernel, but a decoder may take 128. All of a stage's outputs are kept until the next stage has ended.
- **Fix:** None yet. Open fewer such files at once, and delete each output once its readers are done.
- **Test:** [reference-limits](../../tests/known-bugs/reference-limits), which is expected to fail.
