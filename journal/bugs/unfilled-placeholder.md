# A sweep was finalized without its parameters

- **Found by** an independent check of users' pipelines.
- **How it showed.** A command got the text `{heat}`, which `atoi` read as 0.
- **Cause.** A word in braces that was no field was left as it stood, and `{task}` hid a column of that name.
- **Fix.** Both are refused when the file is read. `verbatim` lists words that are meant for the command.
- **Test.** `a_field_that_cannot_be_filled_in_is_refused`
- **Cost.** A pipeline that passes a word such as awk's `{print}` must now list it.
