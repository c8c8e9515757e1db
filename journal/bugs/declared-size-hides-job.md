# Without checksums, a job that declared a size is found only with that size

- **Found by** an independent check of 0.7.0, as a lead, and then shown by our test.
- **How it shows:** A repeat with `--no-checksums` and another `--input-size` is refused as other input. A sheet gives that sample a second job, with a warning.
- **Cause:** Such files are compared by their parts. The declared size decides those, and the ledger does not keep it.
- **Fix:** Release 0.9.0 removed the feature. A key finds its job only for the same request, and never a job from before 0.7.0.
