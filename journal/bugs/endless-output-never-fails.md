# A kernel that writes without end never fails its job on well filled disks

**This bug is open.**

- **Found by** an independent check of the fix of [output-fills-notaries](output-fills-notaries.md).
- **How it showed:** On disks that were 82% used, the task was run again and again. At 73% the job fails in 5 s. Other jobs got through meanwhile.
- **Cause:** An output is stopped at half of the free space, but blamed only beyond an eighth of the whole disk, which it cannot reach with under a quarter free.
- **Fix:** None yet. Blame it also once it has passed its submitter's quota.
- **Test:** [endless-output-never-fails](../../tests/known-bugs/endless-output-never-fails), which is expected to fail.
