# An interrupted restore kept a notary from starting

- **Found by** an independent check of restores.
- **How it showed:** `incoming` was a link to another disk, and `assay restore` was ended while it unpacked. The notary then refused to start.
- **Cause:** It took the restore's draft there for a store with no `FORMAT`.
- **Fix:** It passes over a draft. Our first fix only [deleted it](interrupted-restore-stalls-job.md), which a notary cannot do to root's.
- **Test:** `a_notary_that_starts_deletes_the_drafts_of_an_interrupted_restore`.
- **Cost:** None known.
