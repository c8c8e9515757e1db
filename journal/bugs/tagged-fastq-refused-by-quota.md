# A FASTQ file that is mostly tags was refused for a quota that it fitted

- **Found by** an independent check of the fix for [bam-refused-by-quota](bam-refused-by-quota.md).
- **How it showed:** Reads that store 1.5 MB were refused before their upload, under a quota of 3 MB.
- **Cause:** The least that an upload will store was guessed from its files' sizes.
- **Fix:** No guess refuses an input. If it does not fit, the client cuts its files without sending them, until they end or pass the room that is left, and opens the upload with that count.
  Pipes and URLs are not read twice: they get a warning, and the notaries charge each part. The exception for names that end in `.bam` is gone.
- **Test:** `a_fastq_file_whose_names_outweigh_its_reads_is_not_refused_for_a_quota_that_it_fits`, `an_import_is_refused_by_a_quota_only_if_it_does_not_fit`
- **Cost:** Files that are too large are refused only once as much has been read as would fill the quota, though the warning comes at once. An import that is too large is stopped only during its upload, as a pipe is.
