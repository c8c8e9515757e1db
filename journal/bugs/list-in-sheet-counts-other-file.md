# A list in a sheet for k-mers named files in the working folder

- **Found by** an independent attack on the fixes for 0.7.0.
- **How it showed:** With `--samples april/s.csv`, the line `a.fa` of the cell `@lanes` counted `./a.fa`. Each spelling of the sheet's path also made a job.
- **Cause:** [Our fix](sheet-list-depends-on-spelling.md) covered only pipelines, and a sample's key was made of the list's path.
- **Fix:** Both kinds of job expand a cell with one function. The key is made of the files, unless one that has the list's name is in use.
- **Test:** `a_sample_with_a_list_has_one_job_of_the_files_beside_its_sheet`.
- **Cost:** None.
