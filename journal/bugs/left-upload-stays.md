# A PC that was off keeps an abandoned upload's reads for up to a week

**This bug is open.**

- **Found by** an independent check of uploads.
- **How it showed:** Two hours after an upload was left, three workers had deleted its data. The fourth, which had been off, came back and kept it.
- **Cause:** An idle upload is set aside with one `Forget`, to those who are online. A later inventory's holdings of it are skipped.
- **Fix:** None yet. Answer those with `Forget` too.
- **Test:** [left-upload-stays](../../tests/known-bugs/left-upload-stays), which is expected to fail.
