# A file that an archive sent empty was left out of the job

- **Found by** an independent check of the clients and connectors.
- **How it showed:** An archive answered 200 with no bytes for one of two files. The job was finalized with 1,000 of 2,000 reads.
- **Cause:** The rewritten import lost the refusal that 0.4.0 had, and a test of the rewrite asserted that an empty file is read.
- **Fix:** The look-up refuses a size of zero, and a stream refuses a body of no bytes. See [what an import believes](../what-an-import-believes.md).
- **Test:** `a_file_that_an_archive_calls_empty_is_refused`
- **Cost:** A file on an archive that really is empty must be left out.
