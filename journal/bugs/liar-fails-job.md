# One lying mapper failed a user's job, and the failure blamed the kernel

- **Found by** the project's own review, and shown by an independent check of pipelines.
- **How it showed:** a mapper reversed its lines. The reducer's `IMPLIES` accepted them, its kernel did not, and the job failed.
- **Cause:** when a diagnosis named no mapper, the ledger failed the job, although no notary had made the pieces that the reducer read.
- **Fix:** from format 3, notaries first run every mapper that none has run. The same holds for a user's seal that breaks under its second key.
- **Test:** `a_false_piece_that_a_users_tally_passes_and_the_kernel_rejects_does_not_fail_the_job`; `a_users_reducer_that_rejects_what_notaries_have_mapped_fails_its_job`.
- **Cost:** a job whose reducer is really at fault fails only after the notaries have run all its mappers.
