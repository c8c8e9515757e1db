# The empty object that stands for a folder was imported as a file

- **Found by** an independent check of the clients.
- **How it showed:** The receipt named a file that does not exist, and a folder of pairs could not be read.
- **Cause:** `object_store` strips a key's last slash.
- **Fix:** Such objects are taken out of each page of a listing, before the library sees it.
- **Test:** `the_object_that_stands_for_a_folder_is_no_file_but_an_empty_file_is`, in `crates/nodes/assay/tests/cluster/imports.rs`.
- **Cost:** An import of such a folder that 0.3.0 began must be begun again.
