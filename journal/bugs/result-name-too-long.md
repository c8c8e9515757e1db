# A result was finalized with a file name that no disk can hold

- **Found by** an independent check of the clients.
- **How it showed.** `job fetch` failed for ever.
- **Cause.** A name was measured before its `{}` were filled in.
- **Fix.** It is measured afterwards too, when the pipeline is read.
- **Test.** `a_name_that_no_disk_could_hold_is_refused`
- **Cost.** None.
