# One damaged copy of a result was read as input

- **Found by** an independent check of chained pipelines.
- **How it showed:** `local.fq job:ID/reads.fq` failed with "it has zero bytes", and its upload was discarded, although two good copies were at hand.
- **Cause:** 0.4.0 fetched and verified a result before reading it. The stream that replaced that checked the hash at its end, and the parser's error came first.
- **Fix:** The stream uses the route on which a notary checks its copy before it sends a byte, and goes on to the next notary. An upload with streamed input is never discarded as malformed.
- **Test:** `damaged_copies_of_a_result_are_never_read_as_input`.
- **Cost:** A notary reads the file twice. The upload of a truly malformed file beside a result stays until it is deleted, or for a week.
