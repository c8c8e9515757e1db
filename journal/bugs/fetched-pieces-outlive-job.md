# Fetched pieces stay on a PC after their job is deleted

- **Found by** an independent check of volunteers' PCs.
- **How it showed:** A PC was switched off while it fetched, and came back after the job's end. It kept 13 MB of reads.
- **Cause:** Saved inputs are in no inventory, so the leader never says to forget them. They go only after an hour of running.
- **Fix:** The inventory names each such job, as the holding of a task that no job has. Every leader since 0.5.0 ignores such a task, and says to forget its job when that has ended. So the protocol is the same.
- **Test:** `a_worker_that_comes_back_with_only_fetched_pieces_names_their_job_and_can_be_told_to_forget_it`.
- **Cost:** None.
