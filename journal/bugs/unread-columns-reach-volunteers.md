# Volunteers got every column of a sheet

- **Found by** an independent check of 0.8.0.
- **How it showed:** A column of patients' numbers, which no stage read, was in a worker's memory.
- **Cause:** The table of samples left out only the paths. What a kernel will ask for cannot be seen in its module.
- **Fix:** The table has the names, the columns that the pipeline's file lists in `columns`, and those that a command names. A warning was weighed, but would have left the leak as the default.
- **Test:** `volunteers_get_only_the_columns_that_are_listed_or_that_a_command_names`.
- **Cost:** A kernel that reads a column needs one more line in its file. Without it the job fails, and the reason names the column.
