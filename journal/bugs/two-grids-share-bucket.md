# A grid started on another grid's bucket, and advised deleting that one's results

- **Found by** an independent check of the operator's tools.
- **How it showed:** A trial grid was given the first one's `[store]`. Its status named the other's jobs as forgotten, and `assay job delete` erased them.
- **Cause:** Only a notary's folder named its grid.
- **Fix:** A bucket has the empty object `GRID-KEY`, and a notary refuses one that names only other grids. A name needs no reading, so no damage or proxy can change it. An unnamed bucket with jobs is refused if its format is older than the grid.
- **Test:** `a_notary_does_not_start_on_another_grids_bucket`; `a_bucket_of_release_0_5_is_taken_only_by_a_grid_that_is_as_old`.
- **Cost:** Of two grids that already share a bucket, the second to upgrade needs its object made by hand. The refusal says which.
