# A worker that took a new key started before its old kernels had ended

- **Found by** an independent reading of the code.
- **How it showed:** It was not seen. Without `--keep-running`, two workers of one process could use one folder for a moment.
- **Cause:** The daemon waited for the kernels only if it expected to go on, and it expected every error to end it.
- **Fix:** It first decides whether it goes on, and waits whenever it does.
- **Test:** None shows the overlap, which needs a kernel that is slow to stop just then.
- **Cost:** None.
