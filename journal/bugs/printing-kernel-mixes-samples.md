# A kernel that printed could give all records to the first sample

- **Found by** an independent check of the fix for [second-file-mixes-samples](second-file-mixes-samples.md).
- **How it showed:** A kernel with the C library printed its records before an all-to-all edge, and the job was finalized.
- **Cause:** That fix held only for commands.
- **Fix:** It holds for every stage.
- **Test:** `a_kernel_that_chooses_each_samples_task_may_not_print`
- **Cost:** None.
