# A sample that is a pipe may bring another sample's URL

- **Found by** us, while mending [the same for local files](sheet-pipe-repeats-file.md).
- **How it shows:** In a sheet of k-mer counts, both samples get jobs. Each count is right for what it was given.
- **Cause:** Only notaries read URLs and results, perhaps after the pipe's job is acknowledged. Sizes alone would refuse sound samples.
- **Fix:** Each sample's [fingerprints](../input-fingerprints.md) are compared with those of the samples before it.
- **Test:** `a_sample_that_repeats_an_earlier_one_gets_no_job_however_often_the_sheet_is_submitted`.
