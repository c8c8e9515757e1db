# A repeated `job add` that a close overtook said that there was no such job

- **How it showed:** Of 240 adds that raced a close, 5 said "there is no such job", and 53 advised submitting it again, which would have made a second job.
- **Cause:** The client looked for the closed job only after a coordinator's refusal. A notary passes the same news on as a conflict.
- **Fix:** It looks after either. An error of the source's own files is still shown as it is.
- **Test:** `a_repeated_source_that_a_close_overtakes_says_so`.
