# A sheet of URLs with no version could be neither resumed nor extended

- **Found by** an independent check of this release's fixes.
- **How it showed:** The command stopped at the first sample that had a job, and never made the missing ones.
- **Cause:** Our own fix. A key no longer gives the job of a file that may have changed, and any refusal ended the loop over the samples.
- **Fix:** A sample that is refused under a key in use is passed over. The others get their jobs, and the command then names it and its job, and exits with 1.
- **Test:** `a_sample_that_may_have_changed_is_named_and_holds_up_no_new_one`.
- **Cost:** A repeat of such a sheet exits with 1, where 0.5.0 gave the old jobs unchecked.
