# A client of 0.6.0 still got the job that 0.5.0 had miscounted

- **Found by** an independent check of 0.7.0, as a lead, and then shown with the real releases.
- **How it showed:** On an upgraded grid, its repeat of a key returned the count of FASTA with comment lines, for a URL and for a local file.
- **Cause:** Only [later clients](../older-readers.md) read such files again.
- **Fix:** Once format 6 is active, a coordinator refuses that client a doubted import. Nor does it tell it a doubted job's checksums, by which it would overrule a difference of parts.
  A client of 0.5.0 is answered as before. All its jobs are doubted, so it could not even retry the one that it has just made.
- **Test:** `a_client_that_would_not_read_the_urls_again_is_not_given_a_doubted_job`. With the real 0.5.0 and 0.6.0, both miscounted jobs were refused, and a sound one on local files was found.
- **Cost:** That client finds no job on URLs or results from before the activation, sound or not, until it is upgraded.
