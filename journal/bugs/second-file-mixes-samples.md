# A command with a second file could still give all records to the first sample

- **Found by** an independent check of the fix for [out-in-a-path-mixes-samples](out-in-a-path-mixes-samples.md).
- **How it showed:** A command that printed its records, and named `/out/1` for its statistics, was accepted before an all-to-all edge. The job was finalized with every record in the first sample's file.
- **Cause:** Only the arguments were looked at, and they do not say where a program writes.
- **Fix:** The job says which command chooses the samples' tasks, and the sandbox rejects its task if it prints. The look at the arguments stays, to refuse most such jobs at once, and no longer counts side inputs or the stage's files.
- **Test:** `a_command_that_chooses_each_samples_task_may_not_print`, `only_a_path_that_begins_with_out_shows_that_a_command_chooses_its_outputs`
- **Cost:** Such a command must open `/out/0` for the first sample. Its job has one more parameter.
