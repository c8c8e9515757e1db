# The Snakemake example missed a sample that was repeated through a merge key

- **Found by** an independent check of the fix for [snakemake-refuses-json-config](snakemake-refuses-json-config.md).
- **How it showed:** One of two samples of the same name was dropped in silence. A block of text that began with a tab, and JSON with a line break before a colon, were refused.
- **Cause:** The search for a repeated name read the file in a way of its own: JSON as YAML, a tab as a space, and nothing that `<<` brings in.
- **Fix:** It reads as Snakemake does, JSON first and then YAML with its merges, but keeps every pair. It refuses a sample, or `samples`, that has two different values.
- **Test:** `the_snakemake_workflow_gives_the_references_counts_and_submits_no_job_twice`
- **Cost:** A sample that was merged in cannot be overridden in the same file. Other keys, such as `k`, may be repeated, and the last counts.
