# An empty or cut-off settings file removed a volunteer's limits

- **Found by** an independent check of volunteers' PCs.
- **How it showed.** Within two seconds the worker had no monthly cap, and ran at any hour.
- **Cause.** A missing key took its default, and an empty file is valid TOML.
- **Fix.** A missing key is damage, for which the worker keeps the limits that it has.
- **Test.** `a_file_that_is_cut_off_anywhere_is_an_error`
- **Cost.** A file that is written by hand must list every limit.
