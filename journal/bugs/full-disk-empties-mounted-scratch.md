# One fix deleted the files that another had saved

- **Found by** an independent attack on the fixes to workers' folders.
- **How it showed:** A disk with other files was mounted at `scratch`, and the home disk was full. The worker's start deleted them all. So did `worker leave`. On a mounted `shelf`, `20260109.log` was taken for an output.
- **Cause:** [The fix for a full disk](full-disk-strands-capped-worker.md) called the worker's own `remove_dir_all`, past [the guard](linked-scratch-is-emptied.md). We had checked that call against links, and not against mounts. It was in no release.
- **Fix:** Job data is deleted only as `own_files` lists it. A file on the shelf must also begin as a record does, and a new one takes no name that is in use.
- **Test:** `files_that_no_runner_would_have_named_so_are_kept`.
- **Cost:** An output whose first four bytes are damaged may never be deleted. Another's file on a mounted `shelf` is still taken for ours if it is named like `12.out`, and is empty or begins with a small binary number.
