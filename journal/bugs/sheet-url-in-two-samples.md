# A URL that a sheet gave to two samples was counted in both

- **Found by** an independent check of the clients.
- **How it showed:** A row was copied, and its mate was not changed. Both jobs were finalized with no warning.
- **Cause:** The check of the whole sheet took only local files, and the notaries compare URLs only within one job.
- **Fix:** All of a sheet's URLs, patterns and results are listed together before the first upload. A repeat or a missing object is refused there.
- **Test:** `a_file_that_two_samples_have_is_refused_wherever_it_lies`.
- **Cost:** Each URL is looked up once more. A whole sheet may have no more remote files than one job, which is about 100,000.
