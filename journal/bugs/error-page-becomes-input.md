# A server's error page became a pipeline's input

- **Found by** an independent check.
- **How it showed:** A server answered for `table.tsv.gz` with a page and status 200, and the job copied the page. A reply of no stated size that ended early passed too.
- **Cause:** Any text is legal where a pipeline reads lines or bytes.
- **Fix:** Such input is refused if it begins as HTML or as a bucket's error and is not named so, or if its URL is named as compressed and is not. An uncompressed URL with no size counts as a pipe.
- **Test:** `what_seems_to_be_no_input_of_its_job_is_read_only_when_asked`.
- **Cost:** Real pages under other names need `--as-is`. [An error in plain text still passes](../evidence-of-cuts.md).
