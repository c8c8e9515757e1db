# A failed `statfs` gave the store 9 EB of room

- **Found by** an independent check of leads from a review.
- **How it showed:** A disk of 50 MB showed "9.22 EB free", and a job that could never fit was acknowledged.
- **Cause:** "Unknown" was the largest number, and was reported as a measure. Errors in the walk of the files shrank the disk instead.
- **Fix:** A measure that fails changes nothing, and one that has missed files cannot shrink the disk. See [what an import may cost](../import-costs.md).
- **Test:** `a_measure_that_fails_changes_nothing`
- **Cost:** A notary whose disk cannot be measured at all does not become ready.
