# A receipt's readers showed a submitter's claims about files as if the grid had checked them

- **Found by** an earlier review, by reading.
- **How it showed:** `result verify` printed any name, size and SHA-256 that a submitter had sent, under "Verified".
- **Cause:** Only parts reach the grid, and an import's summaries pass through the client too.
- **Fix:** `result verify`, its JSON (`inputs_checked`) and the public page say that these are the submitter's word, and how to check them. An honest client's checksum is [of the bytes that were counted](file-replaced.md). Notaries do not sign the sums of imports.
- **Test:** `a_files_name_forges_no_line_and_is_said_to_be_the_submitters_word`, in `crates/nodes/assay/tests/cluster/repeats.rs`.
- **Cost:** None.
