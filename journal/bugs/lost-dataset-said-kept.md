# A lost dataset was said to be kept

- **Found by** an independent check of [the fix that told lost input from lost results](lost-dataset-blames-result.md), which caused it.
- **How it showed:** Every copy of a dataset was lost. Repeating the command that had made it succeeded with nothing stored, and `job status` said "kept as" with no alarm.
- **Cause:** That fix took the alarm off the job, and put it only on the list of datasets. A repeated key was refused only if its dataset had been deleted.
- **Fix:** The coordinator refuses the repeat unless the job's dataset can still be read. The status marks the dataset as lost.
- **Test:** `a_lost_part_marks_the_datasets_that_have_it_and_no_result`.
- **Cost:** None. A loss that no notary has noticed yet is not seen by a repeat.
