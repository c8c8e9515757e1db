# Fetched pieces stay on a PC after their job is deleted

- **Found by** an independent check of volunteers' PCs.
- **How it showed:** A PC was switched off while it fetched, and came back after the job's end. It kept 13 MB of reads.
- **Cause:** Saved inputs are in no inventory, so the leader never says to forget them. They go only after an hour of running.
- **Fix:** **Open.** None has been built. The inventory should name their jobs.
- **Test:** [`fetched-pieces-outlive-job`](../../tests/known-bugs/fetched-pieces-outlive-job), which is expected to fail.
