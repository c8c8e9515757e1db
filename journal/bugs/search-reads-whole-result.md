# One public search made a notary read the whole result

- **Found by** an independent check of results and their tools.
- **How it showed:** After 70 idle seconds, a search of 3,000 bases read all 590 MiB of an indexed result. It now reads 15 MiB.
- **Cause:** Each shard that a proof touched was hashed whole, and a gene touches nearly all.
- **Fix:** The index has each span's hash, and a look-up [reads only its spans](../lookups.md#reading-only-the-spans).
- **Test:** `a_look_up_reads_only_the_spans_that_it_proves`; `a_copy_whose_excerpt_is_changed_or_cut_off_is_passed_over`.
- **Cost:** An index takes 32 bytes more for each span, so its cache grew from 512 to 600 MiB.
