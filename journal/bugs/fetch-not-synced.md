# A power cut after a successful fetch left empty files

- **Found by** an independent check of the clients.
- **How it showed.** Every file had 0 bytes, and the job had been deleted.
- **Cause.** Nothing was synced.
- **Fix.** `job fetch` and `reference` sync the files before they move them, and the folders after.
- **Test.** `every_file_of_a_result_is_synced_before_it_is_moved_into_place`
- **Cost.** One sync for each file, 32 at a time.
