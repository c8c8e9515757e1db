# Sources and pipelines' datasets that 0.5.0 had misread drew no warning

- **Found by** an independent attack on the fixes for 0.7.0.
- **How it showed:** 0.5.0 read FASTA with comments, as a source or as a pipeline's kept input. After the upgrade, the job gave another root than the files, in silence.
- **Cause:** Only counts of datasets asked [who had read them](../older-readers.md).
- **Fix:** `job close` and every job on a dataset ask, and a copy of a doubted dataset is doubted too. The root stays that of the stored parts: a source's packed comment cannot be told from a read, and refusing all would discard sound uploads.
- **Test:** `sources_that_an_earlier_release_may_have_read_need_a_statement`, `a_pipeline_needs_a_statement_for_a_doubted_dataset_and_for_any_copy_of_it`.
- **Cost:** Sound input from before format 6 draws the warning too.
