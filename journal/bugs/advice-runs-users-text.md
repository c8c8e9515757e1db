# An advised command could run a sheet's text

- **Found by** an independent check.
- **How it showed.** Pasting the advice for an `ftp://` cell ran what the cell's author wrote. Names of studies, keys and folders were not quoted either.
- **Cause.** Each message put the text in as it was.
- **Fix.** All go through one function, `shell_word`.
- **Test.** `a_shell_reads_any_text_as_one_word`
- **Cost.** None.
