# A doubted sample got a second job

- **Found by** an independent check of [an earlier fix](checksums-overrule-other-parts.md).
- **How it showed:** A sheet of 0.6.0 was repeated without its `--input-size`, or by 0.6.0 with other widths. A warning spoke of other reads.
- **Cause:** Any conflict was taken for another study's sample of that name, even if the checksums were equal or withheld.
- **Fix:** Equal files with other parts are refused. An older client's opening is refused as invalid, and not as a conflict, so it stops and says to upgrade.
- **Test:** `a_doubted_sample_that_was_cut_otherwise_gets_no_second_job`, `a_client_that_believes_checksums_gets_neither_a_doubted_job_nor_a_second_one`.
- **Cost:** [A refusal](sound-old-job-refused.md), where 0.7.0 found the job. It ends an older client's whole sheet. That client still makes a second job if the opening is equal and only the parts differ.
