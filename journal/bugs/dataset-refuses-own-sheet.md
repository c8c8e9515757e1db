# A dataset refused the sheet that it was kept with

- **Found by** an independent check.
- **How it showed.** It did so if the next pipeline used other columns, and for any dataset of 0.8.0 whose sheet had an unused column.
- **Cause.** The grid compared the hashes of the two jobs' tables of samples, which have only the columns that each uses.
- **Fix.** The client finds the columns of its sheet that give the dataset's table, and says so. The grid holds any other request to the same table, as before.
- **Test.** `a_dataset_is_read_with_other_columns_of_its_sheet_but_not_with_other_samples_or_checksums`, `a_table_is_known_by_any_of_its_columns_but_not_with_other_samples`
- **Cost.** The search is bounded, so it can miss among dozens of columns of one length.
