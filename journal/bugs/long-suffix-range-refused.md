# A request for more last bytes than a download has got 416

- **Found by** an independent check of results and their tools.
- **How it showed:** `Range: bytes=-N` was refused if N was over the size. HTTP asks for the whole.
- **Cause:** The library that parses ranges calls that out of bounds.
- **Fix:** N is first cut to the size.
- **Test:** `every_public_download_resumes_at_any_offset`.
- **Cost:** None.
