# A sample with no job was said to have been submitted

- **Found by** an independent check of the clients in 0.7.0.
- **How it showed:** Its import stopped, and its file then got another date. For a week each repeat advised another key, which would have counted every other sample again.
- **Cause:** The client did not tell an open upload under the key from a job.
- **Fix:** It names the upload, and the command that gives it up. It does not do that itself: the parts may be a day's work, and the file's old version may come back.
- **Test:** `a_sample_whose_url_changed_after_its_import_stopped_is_told_how_to_begin_anew`.
- **Cost:** None.
