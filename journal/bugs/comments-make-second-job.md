# A repeat of FASTA with comments is refused, or makes a second job

- **Found by** an independent attack on the fixes for 0.7.0.
- **How it showed:** With its files in another order, a key was refused. With other `--mappers`, a sheet made a second job.
- **Cause:** [Our fix](old-key-finds-misread-job.md) cannot tell which release made a job.
- **Fix:** **Open.** None has been built. We kept that fix, since its bug was a wrong answer.
- **Test:** [`comments-make-second-job`](../../tests/known-bugs/comments-make-second-job), which is expected to fail.
