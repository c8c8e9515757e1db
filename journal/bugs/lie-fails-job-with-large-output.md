# One lie failed an audited pipeline that honest workers finish

- **Found by** an independent attack on [the rule for runs without room](../notary-runs-without-room.md). Release 0.7.0 has it too.
- **How it showed:** A stage wrote 135 MB a task, which is never stored, beside notaries of 100 MB. One liar, or one false dissent, failed the job within seconds, and nobody was convicted.
- **Cause:** The job failed after one refusal by each notary. A notary is asked for the root alone only after one more.
- **Fix:** From format 7, a refusal does not count against the job if the run checks a worker's output and could have kept less.
- **Test:** `a_dissent_fails_no_job_whose_output_is_too_large_for_every_notary_to_keep`, which fails without the fix. The finder's script holds in its three forms.
- **Cost:** One or two more runs by a notary. No independent check has attacked this fix.
