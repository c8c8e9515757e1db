# A repeat of an older import is refused if a second copy would not fit

- **Found by** an independent attack on the fixes for 0.7.0.
- **How it shows:** For a job from before format 6, the repeat fails if the quota of bytes or jobs, or the store, has no room for its input. The error names the job.
- **Cause:** [The second reading](../older-readers.md) is an ordinary upload, though only its hashes are needed.
- **Fix:** Release 0.9.0 removed the feature. A key finds its job only for the same request, and never a job from before 0.7.0.
