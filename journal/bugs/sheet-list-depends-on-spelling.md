# A list in a sheet's cell worked only if the sheet was named without its folder

- **Found by** an independent check of the clients.
- **How it showed:** `--samples ./sheet.csv` gave "cannot read ./@lanes.txt".
- **Cause:** The sheet's folder was put before the `@`.
- **Fix:** A list, and the names in it, start from the sheet's folder.
- **Test:** `a_list_in_a_cell_and_its_names_start_from_the_sheets_folder`.
- **Cost:** None.
