# The pipes that our refusals advised hid their program's failure

- **Found by** an independent check that ran what each refusal advised, on damaged files.
- **How it showed:** A cut CRAM, read as `<(samtools fastq FILE)`, gave exit 0 and half of the k-mers. One flipped bit in a tar.gz or zip gave a wrong root in 32 tries of 80.
- **Cause:** Those programs print what they have, and report damage only by their exit status. A shell throws away that of `<(...)`.
- **Fix:** assay [reads tar and zip itself](../archives.md), and runs any other program through `--from-command`. No message or guide advises a pipe.
- **Test:** `no_flipped_bit_changes_the_reads`, and `a_program_that_fails_leaves_no_job_no_source_and_no_result`.
- **Cost:** Four more crates in the reader. A pipe that a user makes still [hides its writer's failure](pipe-cut-between-records.md).
