# After the upgrade, the key of a job on `job:ID` did not find it

- **Found by** an independent check of upgrades.
- **How it showed:** "This key was used for other input or parameters", at the first chained step of a workflow.
- **Cause:** The fingerprint says how the input is fetched. 0.4.0 read a result as local files, and 0.5.0 has the notaries import it.
- **Fix:** Where fingerprints differ, a key finds its job by [parameters and contents](../requests-by-content.md).
- **Test:** `a_key_finds_its_job_on_a_result_whatever_the_fingerprint_was`.
- **Cost:** None. An upload of a result that 0.4.0 left open still needs another key. It has made no job.
