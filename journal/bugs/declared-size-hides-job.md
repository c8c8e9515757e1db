# Without checksums, a job that declared a size is found only with that size

**This bug is open.**

- **Found by** an independent check of 0.7.0, as a lead, and then shown by our test.
- **How it shows:** A repeat with `--no-checksums` and another `--input-size` is refused as other input. A sheet gives that sample a second job, with a warning.
- **Cause:** Such files are compared by their parts. The declared size decides those, and the ledger does not keep it.
- **Fix:** In part. The files are now also cut as with no declaration, so a job that made none is found (`a_repeat_without_checksums_finds_its_job_though_it_declares_a_size`). The rest takes a new field of the ledger.
- **Test:** `known_bug_a_repeat_without_checksums_finds_a_job_that_declared_another_size`, which is expected to fail.
- **Meanwhile:** give the same size again.
