# A result that was finalized again was called lost for some seconds

**This bug is open.**

- **Found by** an independent check of the fix for [lone-coordinator-restore-erases-result](lone-coordinator-restore-erases-result.md).
- **How it showed:** After the only coordinator was restored, `job status` said "DATA IS LOST" for about 9 s of a job whose result was whole.
- **Cause:** Probably a notary's report that the running job's input is gone outlasts the job's second finalization.
- **Fix:** None yet. Drop that report when the job is finalized.
- **Test:** [restored-result-called-lost](../../tests/known-bugs/restored-result-called-lost), which is expected to fail.
