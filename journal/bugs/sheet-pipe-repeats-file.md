# A sample that was a pipe could bring another sample's file

- **Found by** an independent check of the clients in 0.7.0.
- **How it showed:** In a sheet of k-mer counts, both samples got jobs.
- **Cause:** Samples were compared before any was read, and each job saw only its own checksums.
- **Fix:** A sample's pipe is hashed as it is read. It fails at its end if it brought one of the sheet's local files, or what an earlier pipe did. [URLs are not compared](sheet-pipe-repeats-url.md).
- **Test:** `a_sample_cannot_be_a_pipe_that_brings_the_file_of_another`.
- **Cost:** One more hash of each pipe, and a reading of each file of exactly its size.
