# A dataset was read with another study's sheet

- **Found by** an independent reading of 0.6.0, and then shown by our test.
- **How it showed:** Two folders had sheets with the same file names, and the contents were swapped. The first's dataset was read with the second's sheet, so each sample had the other's reads.
- **Cause:** A study may be moved and its files deleted, so only names were compared.
- **Fix:** A file that is still on this machine must also have the size and the checksum that the dataset records. Sizes alone would miss reads of one length that were cut to equal numbers.
- **Test:** `a_dataset_is_not_read_with_the_sheet_of_another_study_that_names_its_files_alike`.
- **Cost:** Those files are read once. URLs, and files that are gone, are still compared only by name.
