# After the client was upgraded, a pipeline's key did not find its job

- **Found by** an independent check of the clients.
- **How it showed:** The same `job submit --key`, by 0.3.0 and then by 0.4.0, was refused as other input, with the advice to choose another key.
- **Cause:** A request's fingerprint covers the program's version, and a newer client plans for a newer one.
- **Fix:** If the key has made a job, the request is compared as if it had that job's version.
- **Test:** `a_client_that_has_been_upgraded_finds_its_job_by_its_key`; `a_client_that_has_been_upgraded_resumes_its_upload_under_the_earlier_program`.
- **Cost:** None.
