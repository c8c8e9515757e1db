# A key of 0.5.0 still finds its miscounted import

- **Found by** an independent attack on the fixes for 0.7.0.
- **How it showed:** FASTA with comment lines was imported by 0.5.0. After the upgrade, the same command returned that job.
- **Cause:** [Our fix](old-key-finds-misread-job.md) reads the files again, and URLs are compared only by their versions.
- **Fix:** Unless [the ledger knows who read them](../older-readers.md), the URLs are imported again, and their parts compared with the job's.
- **Test:** `a_key_that_an_older_client_has_used_finds_its_job_only_if_the_urls_give_the_same_parts`. With the real 0.5.0, the miscounted job was refused, and a sound one was found.
- **Cost:** Each repeat of a job from before format 6 downloads its URLs again, and needs their room meanwhile. If an earlier release only cut them otherwise, the key is refused too.
