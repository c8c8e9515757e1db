# A key of 0.5.0 still finds its miscounted import

- **Found by** an independent attack on the fixes for 0.7.0.
- **How it showed:** FASTA with comment lines was imported by 0.5.0. After the upgrade, the same command returned that job.
- **Cause:** [Our fix](old-key-finds-misread-job.md) reads the files again, and URLs are compared only by their versions.
- **Fix:** **Open.** None has been built. The ledger could say that a job is from before format 5, and the client then refuse. A new `--key` avoids it.
- **Test:** [`old-key-finds-wrong-import`](../../tests/known-bugs/old-key-finds-wrong-import), which is expected to fail.
