# A notary took another grid's folder for its own

- **Found by** an independent check of the operator's tools.
- **How it showed:** A host was started on another grid's disk. Its notary ran on it, beside that grid's objects, which no ledger of its own would ever free.
- **Cause:** Nothing in the folder named its grid.
- **Fix:** The file `GRID` holds the grid's first key, and a notary refuses a folder with another. One that has none is adopted. The key is written twice, since an independent check found that one flipped bit looked like another grid.
- **Test:** `a_notary_refuses_another_grids_folder_and_leaves_it_alone`, `a_damaged_name_of_the_grid_does_not_keep_a_notary_from_starting`.
- **Cost:** One more file.
