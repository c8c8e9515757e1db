# The key of a failed pipeline no longer found its job

- **Found by** an independent check of 0.8.0. Release 0.5.0 had it too.
- **How it showed:** With two modules or a side input, the same command with the same `--key` was told that its parameters were unfit.
- **Cause:** The ledger keeps only the first attachment of a job that has no result. The coordinator sent that shortened plan to the client, which could not load it.
- **Fix:** The coordinator puts the request's attachments back. The request's fingerprint has already shown them to be the same. So it also works for jobs that were shortened before.
- **Test:** `the_key_of_a_failed_job_with_several_attachments_still_finds_it`.
- **Cost:** None.
