# A sample that is a pipe may bring another sample's URL

**This bug is open.**

- **Found by** us, while mending [the same for local files](sheet-pipe-repeats-file.md).
- **How it shows:** In a sheet of k-mer counts, both samples get jobs. Each count is right for what it was given.
- **Cause:** Only notaries read URLs and results, perhaps after the pipe's job is acknowledged. Sizes alone would refuse sound samples.
- **Fix:** None has been built. Each sample's submission would have to compare its checksums with those of the jobs before it.
- **Test:** `known_bug_a_sample_cannot_be_a_pipe_that_brings_the_url_of_another`, which is expected to fail.
- **Meanwhile:** compare the checksums in the jobs' receipts.
