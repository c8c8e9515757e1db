# A client of 0.7.0 still got a misread job

- **Found by** an independent check of [an earlier fix](checksums-overrule-other-parts.md).
- **How it showed:** On an activated grid, its repeat of a key returned 0.4.0's count of FASTA with trailing blanks.
- **Cause:** It lets checksums overrule parts, and [only 0.6.0](client-of-0-6-finds-misread-job.md) was kept from them.
- **Fix:** Once format 6 is active, it is not told a doubted job's files either. It reads URLs again, so it still finds those.
- **Test:** `a_client_that_believes_checksums_gets_neither_a_doubted_job_nor_a_second_one`.
- **Cost:** Until it is upgraded, it finds a doubted job only by an exact repeat.
