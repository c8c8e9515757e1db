# The Snakemake example took the samples 1.1 and 1.10 for one

- **Found by** an independent check of the clients.
- **How it showed:** It exited 0 with one sample missing, and the other's counts under its name. A sample 010 was called 8.
- **Cause:** [An earlier fix](numeric-sample-name.md) made text of the number that YAML had made of the name.
- **Fix:** A name that is not text stops the workflow, which asks for quotes. So does a name that is given twice, of which YAML kept only the last.
- **Test:** `the_snakemake_workflow_gives_the_references_counts_and_submits_no_job_twice`
- **Cost:** A name such as 1001 needs quotes too.
