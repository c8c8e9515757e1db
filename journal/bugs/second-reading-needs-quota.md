# A repeat of an older import is refused if a second copy would not fit

**This bug is open.**

- **Found by** an independent attack on the fixes for 0.7.0.
- **How it shows:** For a job from before format 6, the repeat fails if the quota of bytes or jobs, or the store, has no room for its input. The error names the job.
- **Cause:** [The second reading](../older-readers.md) is an ordinary upload, though only its hashes are needed.
- **Fix:** None has been built. It takes an import that stores nothing. That is a new request to the notaries, whose downloads no quota would bound, and a pipeline's would still need its attachments stored. Without the second reading, [a key finds a miscounted job](old-key-finds-wrong-import.md), which is worse.
- **Test:** `known_bug_a_second_reading_needs_no_quota`, which is expected to fail.
- **Meanwhile:** follow the job with `assay job wait`.
