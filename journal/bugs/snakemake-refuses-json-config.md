# The Snakemake example refused some legal configurations

- **Found by** an independent check of the fix for [snakemake-drops-a-sample](snakemake-drops-a-sample.md).
- **How it showed:** It stopped at JSON that was indented with tabs, and at YAML with two merge keys.
- **Cause:** The search for a repeated name read every file as YAML, and took `<<` for a name.
- **Fix:** It takes a tab for a space, and skips merge keys.
- **Test:** `the_snakemake_workflow_gives_the_references_counts_and_submits_no_job_twice`
- **Cost:** None.
