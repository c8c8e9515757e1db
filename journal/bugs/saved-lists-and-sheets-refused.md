# Lists, sheets and mates in their ordinary forms were refused

- **Found by** an independent check.
- **How it showed:** A list with a byte order mark or trailing spaces gave "No such file". A sheet with semicolons or capitals was told that it lacked the column "sample". Pairs from `fastq-dump --readids` were "not mates".
- **Cause:** Each reader knew only the form that our own tests wrote.
- **Fix:** Lists and sheets lose their byte order mark and the blanks around names. A sheet's separator is the one that sets "sample" apart in its header, and its empty rows and columns are dropped. Mates may be `RUN.SPOT.1` and `RUN.SPOT.2`.
- **Test:** `a_list_names_the_same_files_however_an_editor_saved_it`, `a_sheet_means_the_same_however_a_spreadsheet_saved_it` and `mates_may_be_numbered_as_fastq_dump_numbers_them`.
- **Cost:** A list cannot name a file whose name begins or ends with a space.
