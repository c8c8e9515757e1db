# Far too small an `--input-size` was refused only after the upload

- **Found by** an independent reading of 0.6.0, and then shown by our test.
- **How it showed:** In the planner: a terabyte that is declared as a megabyte is cut into millions of parts, and a job may have 262,144.
- **Cause:** Parts were sized by the declaration. A pipe's grow when it brings more, but a file's do not.
- **Fix:** If the files alone exceed the declaration, their sizes set a least size for the parts. A pipeline's author sets that size, so its files are refused before the upload.
- **Test:** `files_that_are_far_larger_than_declared_make_a_job_that_can_run`; `a_pipelines_input_of_too_many_parts_is_refused_unread_however_small_it_is_declared`.
- **Cost:** A large upload of that kind, if it spans the upgrade, is sent again. A pipeline's compressed file counts at its size on disk, since nothing tells its unpacked size without reading it. BAM may shrink, so there the declaration is believed.
