# In a folder that was a side input, compressed files after a plain one stayed compressed

- **Found by** an independent check of chained jobs and the API.
- **How it showed:** A task read 5,581 bytes in place of 8,893, with raw gzip data among them, and the job was finalized.
- **Cause:** The files were joined first, and the format was told from the start of the whole.
- **Fix:** Each file is opened by itself, and the contents are joined. The receipt's checksum is still that of the files end to end.
- **Test:** `each_file_of_a_folder_that_is_a_side_input_is_decompressed_by_itself`
- **Cost:** One compressed stream that is split over several files is now refused, as it is as an input.
