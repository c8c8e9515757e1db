# A later stage by sample was given other samples' records

- **Found by** an independent check of users' pipelines.
- **How it showed.** After a stage of 8 tasks, 7,500 of 15,500 records were finalized under another sample's name.
- **Cause.** Only the first stage is aligned with the samples. Later, `"samples"` was just a width, and yet a command got sample *n*'s fields.
- **Fix.** The file is refused unless the stage before is by sample too, or chooses each record's task.
- **Test.** `a_stage_by_sample_is_refused_after_one_that_mixes_samples`
- **Cost.** None.
