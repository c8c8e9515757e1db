# A sample that is a pipe may bring another sample's file

**This bug is open.**

- **Found by** an independent check of the clients in 0.7.0.
- **How it shows:** In a sheet of k-mer counts, both samples get jobs. Each count is right for what it was given.
- **Cause:** Samples are compared before any is read, and each job sees only its own checksums.
- **Fix:** None has been built. Each sample's job would have to be told the checksums of those before it, also of the ones that an earlier run has made.
- **Test:** `known_bug_a_sample_cannot_be_a_pipe_that_brings_the_file_of_another`, which is expected to fail.
- **Meanwhile:** compare the checksums in the jobs' receipts.
