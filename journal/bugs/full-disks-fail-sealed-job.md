# Disks that are full for minutes fail an honest pipeline

- **Found by:** an independent check of [the rule for unproven bytes](../reads-of-unproven-bytes.md).
- **How it showed:** another program filled the notaries' disks. One sealed pipeline failed within 90 s, since its scratch files "fit on no notary's disk". That was new. Another failed after four minutes, since its output of 150 MB "fits on no notary's disk" of 300 MB, as it does in 0.9.0.
- **Cause:** the full disks had a notary run the task as a precaution. In the first case that run's want of scratch space failed the job. In the second the run confirmed the output, which was then taken to need its size twice.
- **Fix:** a precaution fails no job for room. Only an output that is stored needs its size twice.
- **Tests:** `a_run_that_is_only_a_precaution_fails_no_job_for_its_scratch_files` and `a_full_disk_fails_no_job_whose_output_is_not_stored_and_fits_on_it_once`. On real processes, by hand: `full-disks-fail-sealed-job` and `full-disks-fail-large-output`.
