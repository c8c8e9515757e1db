# A command that named `/out/` inside a script was refused

- **Found by** an independent check of the fix for [out-in-a-path-mixes-samples](out-in-a-path-mixes-samples.md).
- **How it showed:** `print > "/out/" n` drew the advice to name `/out/N`.
- **Cause:** Only four characters could come before a path.
- **Fix:** Any can that is not usual in a file's name.
- **Test:** `only_a_path_that_begins_with_out_shows_that_a_command_chooses_its_outputs`
- **Cost:** None.
