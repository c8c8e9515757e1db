# An upload could not be resumed by its key once its program had a new version

- **Found by** upgrading a real grid in the middle of a piped upload.
- **How it showed:** "This key was used for other input or parameters."
- **Cause:** A request's fingerprint has the program's version in it. The coordinator put in the earlier one for a key that had made a job, and not for one whose upload was still open.
- **Fix:** It does so for both. The client then cuts with the program of the upload, so it finds its saved parts.
- **Test:** `a_client_that_has_been_upgraded_resumes_its_upload_under_the_earlier_program`.
