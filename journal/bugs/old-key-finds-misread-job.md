# A key of 0.5.0 found a job that had read its files otherwise

- **Found by** an independent reading of 0.6.0, and then shown by our test.
- **How it showed:** FASTA with [comment lines](fasta-comments-read-as-bases.md) gave a wrong root in 0.5.0. Repeating the command after the upgrade returned that job.
- **Cause:** The parts differed, but [the comparison by checksums](../requests-by-content.md) then overruled that. It assumed that equal bytes give equal records, and nothing records which release read them.
- **Fix:** Files that match only by their checksums are also read as they would be today. Any refusal stands, and a comment line makes it another request.
- **Test:** `equal_files_find_no_job_that_an_earlier_release_may_have_read_otherwise`.
- **Cost:** One more read of the files, where the parts differ. Files with comments find their job only in the same order and with the same options.
