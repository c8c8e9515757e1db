# Fields with a slash vanished, and real paths were published

- **Found by** an independent check.
- **How it showed.** `0.22um/3.0um` and `E.coli/S.aureus` were missing from a signed study, while `raw data in /home/ann/run7` was on its public page.
- **Cause.** Whatever looked like a path as a whole was dropped in silence.
- **Fix.** No field is dropped. A study refuses one with an absolute path, or a URL's password or query, anywhere in it.
- **Test.** `every_field_is_kept_as_it_stands`, `a_field_with_a_local_folder_or_a_secret_cannot_be_shared_unless_it_is_left_out`
- **Cost.** Such a column needs `--ignore-column`. Relative paths are now kept.
