# The Snakemake example failed for a sample named 1001

- **Found by** an independent check of the clients.
- **How it showed:** It stopped with a KeyError.
- **Cause:** YAML takes such a name for a number.
- **Fix:** Names were made text. That [changed some](snakemake-drops-a-sample.md), so now the workflow asks for quotes.
- **Test:** `the_snakemake_workflow_gives_the_references_counts_and_submits_no_job_twice`
- **Cost:** None.
