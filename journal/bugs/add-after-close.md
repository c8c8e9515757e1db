# `job add` after the close advised making a second job

- **Found by** an independent check of the clients.
- **How it showed:** A script for sources that was run again with its key was told to "submit the files again".
- **Cause:** `job add` did not look for a job with the upload's id.
- **Fix:** It says that the job exists and takes no more input. It still exits with 1, since it has not compared the files.
- **Test:** The end of `a_file_that_two_sources_have_is_refused_unless_that_is_meant`.
- **Cost:** None.
