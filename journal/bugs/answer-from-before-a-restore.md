# An answer from before a restore could convict its honest signer

- **Found by** reading the fix of [restore-convicts-honest-workers](restore-convicts-honest-workers.md).
- **How it showed:** With real coordinators in a test: after a restore of all three, the leader took an answer to an attempt from before it.
- **Cause:** A leader took over any attempt with a lower id. After a restore the upload may have been closed again with other widths, and a commitment does not name those. A notary that kept running also went on with the plan that it had cached.
- **Fix:** A leader takes over only the attempts of terms in its own log and [epoch](histories-look-alike.md). A notary drops its cache of a job as soon as the ledger gives another plan, which it asks for every 15 s.
- **Test:** `a_running_task_outlives_a_power_cut_but_not_a_restore`; `a_cached_job_is_undone_by_a_reopened_upload_or_another_plan`.
- **Cost:** Tasks that were running at a restore are run again. An attempt's id has the low 24 bits of its term, so after a cold start newer attempts are no longer always served after older ones.
