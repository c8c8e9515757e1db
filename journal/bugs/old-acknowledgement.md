# A job is acknowledged although its input was lost during the upload

**This bug is open.**

- **Found by** reading the fix of [upload-across-restore](upload-across-restore.md).
- **How it showed:** A submission was sent again after the only notary's disk had been replaced. It was acknowledged, and the job did not end.
- **Cause:** A storage acknowledgement is good for ever. Only our own client, since 0.4.0, has its parts confirmed just before it submits.
- **Fix:** None yet. Let the coordinator demand recent acknowledgements.
- **Test:** [old-acknowledgement](../../tests/known-bugs/old-acknowledgement), which is expected to fail.
