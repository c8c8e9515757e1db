# A lost dataset was reported as a lost result

- **Found by** an independent check of the store's room.
- **How it showed:** Every copy of one input part was damaged. The whole result was marked "DATA IS LOST", and the dataset was not. Deleting the result left an alarm that no list explained.
- **Cause:** Notaries reported losses by job, and an input is stored under its job's id.
- **Fix:** The survey counts lost input apart, and in [format 5](../format-5.md) notaries report it apart. It marks that dataset, those that include it, and the running jobs that read any of them.
- **Test:** `a_lost_part_marks_the_datasets_that_have_it_and_no_result`.
- **Cost:** Until activation a result is still blamed, since a coordinator of 0.5.0 cannot read the new alert. A dataset whose job has no result is marked in either format.
