# 0.5.0 masked a whole BAM file in a job with `--quality-offset 64`

- **Found by** an independent check of the clients in 0.6.0.
- **How it showed:** An old client's source, or an old notary's import, added nothing to the signed result.
- **Cause:** Such a job gives 0.5.0 [a threshold that is 31 higher](../quality-encodings.md#what-the-first-version-got-wrong). That is right for FASTQ, but BAM's qualities are numbers.
- **Fix:** A coordinator gives a client of 0.5.0 no source of such a job, and a client imports for one only once format 5 is active. A new version of the kernel would have kept out every old reader by one rule, but also every volunteer who has not upgraded.
- **Test:** `a_client_of_release_0_5_0_adds_no_source_to_a_job_in_phred_64`. The import was tried only by hand, with a notary of 0.5.0.
- **Cost:** Each guard needs this release: the first on the coordinators, the second on the client.
