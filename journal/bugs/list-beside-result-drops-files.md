# Beside `job:ID`, a list within a list or a sheet dropped files

- **Found by** an independent check of chained pipelines.
- **How it showed:** A job was finalized without its last file. With a sheet, one sample's task read another's file.
- **Cause:** Lists were expanded one level in each of two places. The second then took one file for each name of the first.
- **Fix:** Lists are spelled out once and completely, before anything else, and each name is then inspected by itself: [one ordered list](../one-list-of-input.md). A cell that is a list gives its sample all its files. A list that names itself is refused.
- **Test:** `lists_in_lists_and_in_cells_lose_no_file_beside_a_result`; `lists_within_lists_are_spelled_out_in_place_unless_one_names_itself`.
- **Cost:** None.
