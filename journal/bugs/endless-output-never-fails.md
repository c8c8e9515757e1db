# A kernel that wrote without end never failed its job on well filled disks

- **Found by** an independent check of the fix of [output-fills-notaries](output-fills-notaries.md).
- **How it showed:** On disks that were 82% used, the task was run again and again. At 73% the job failed in 5 s. Other jobs got through meanwhile.
- **Cause:** An output was stopped at half of the free space, but blamed only beyond an eighth of the whole disk, which it cannot reach with under a quarter free.
- **Fix:** When the disk is full, what was written is freed, and the kernel runs on while its output is only counted. It is too large once it could not be finished on an empty disk.
- **Test:** `on_a_full_disk_an_output_is_too_large_only_if_it_would_not_fit_on_an_empty_one`, and [endless-output-never-fails](../../tests/known-bugs/endless-output-never-fails), which must now pass.
- **Cost:** On a full notary a task with a large output computes to its end before it is known to have to wait.
