# Two files whose URLs differed only in their queries were refused as one

- **Found by** an independent check of the fixes for input.
- **How it showed:** `get?file=R1.fq` and `get?file=R2.fq`, of equal size and time, were "given more than once".
- **Cause:** [The search for repeats](counted-twice.md) left the queries out.
- **Fix:** Only URLs that are equal but for a signature are refused at once. Those that differ in their queries are compared by checksum.
- **Test:** `urls_that_differ_in_their_queries_are_one_file_only_if_their_bytes_are_equal`.
- **Cost:** With `--no-checksums`, one file under two other queries is not noticed.
