# A dataset with samples could never be read

- **Found by** two independent checks, of chained pipelines and of the clients.
- **How it showed:** Every job on it was refused: "they name 2 files, which stand for 0". Whoever had deleted the files had lost them.
- **Cause:** The client ran the cutter on no files, and the cutter compared that with the table of samples. Behind that, a sheet's folders and patterns were not expanded beside a dataset, so its table differed from the kept one.
- **Fix:** No files are no work for the cutter. A sheet's cells are matched against the dataset's own file names, since the files, objects and results may be gone. Nothing stored changes, so the datasets of 0.5.0 are readable.
  The table has no paths, so the first fix alone would have let a corrected sheet pass with the old assignment. Now the sheet must name the dataset's files in their order, from any folder. Files on the disk are not read: the job is on the dataset.
- **Test:** `a_dataset_of_samples_is_read_without_its_files_but_not_with_a_sheet_that_has_swapped_them`; `a_sheet_fits_its_dataset_from_any_folder_but_not_with_other_files`; `any_cells_for_the_same_files_give_each_sample_its_own`.
- **Cost:** None. The sheet, and any list that it names, must still be kept: the grid has only its table's hash.
