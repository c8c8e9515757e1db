# On Windows another user could read the page's token

- **Found by** reading the documents' limits.
- **How it showed:** With `--dir` naming a folder that is open to others, its files are too.
- **Cause:** Files there inherit their folder's permissions.
- **Fix:** For a folder outside the user's profile, the two files with the token are kept in the profile. This has not run on Windows. Whoever may write to the folder still commands the worker through its files.
- **Test:** `each_folder_outside_the_profile_has_its_own_place_for_the_token_inside_it`, of the path alone.
- **Cost:** None.
