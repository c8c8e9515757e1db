# A kernel linked as a WASI reactor lost its output after the first line

- **Found by** an independent check of users' pipelines.
- **How it showed.** A kernel that printed five numbers was finalized with one wrong one.
- **Cause.** Nothing calls a reactor's `_initialize`, or flushes its buffers.
- **Fix.** Such a module is refused when the pipeline is read, with the flags that link it rightly.
- **Test.** `a_wasi_reactor_is_refused`
- **Cost.** None.
