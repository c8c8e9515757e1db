# A fetch that was killed while it moved its files could not be repeated

- **Found by** an independent check of the clients.
- **How it showed:** The folder had files and no receipt, and every later fetch refused it as not empty.
- **Cause:** A fetch knew only an empty folder, and a whole result.
- **Fix:** If the hidden folder has this job's receipt, and the folder holds only what was moved from there, the next fetch moves the rest. It then checks the result as it would any other. It deletes and overwrites nothing outside the hidden folder. `reference` never takes a folder that has files, so it has no retry to mend.
- **Test:** `a_fetch_that_was_killed_while_it_moved_its_files_can_be_repeated`.
- **Cost:** None.
