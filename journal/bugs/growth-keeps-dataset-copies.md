# After `add-host`, a dataset's surplus copies deadlock a job

- **Found by** an independent check that followed a review's leads.
- **How it showed:** A grid grew from one host to three. Each disk held 88 MiB of a dataset that the ledger counted as 59, and a job still waited after 700 s.
- **Cause:** [That of a notary's reboot](stand-in-copies-deadlock-job.md).
- **Fix:** **Open.** None has been built. A full notary should shed surplus copies of input, or hand one to a notary with room.
- **Test:** [`growth-keeps-dataset-copies`](../../tests/known-bugs/growth-keeps-dataset-copies), which is expected to fail.
