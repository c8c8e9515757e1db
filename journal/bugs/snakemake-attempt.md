# Retrying one sample in the Snakemake example ran every sample again

- **Found by** an independent check of the clients.
- **How it showed.** The sample that had succeeded got a second job.
- **Cause.** One `attempt`, and the working folder, were in every sample's key.
- **Fix.** `attempts` is a table by sample, and the folder is left out.
- **Test.** `the_snakemake_workflow_gives_the_references_counts_and_submits_no_job_twice`
- **Cost.** Keys change once, so a workflow that adopts the new file runs its samples again.
