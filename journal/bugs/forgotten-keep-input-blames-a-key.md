# A sheet that was repeated with `--keep-input` blamed a key that nobody had given

- **How it showed:** The refusal was "this key was used for other input or parameters, or by another submitter".
- **Cause:** A sample's key leaves the flag out, and the request's fingerprint has it. The ledger's refusal was passed on as it was.
- **Fix:** In [a study](../studies.md) the reads are uploaded again and kept, as a new version of the sample. Without one, the refusal names the flag and the job. Leaving the flag out finds a job that had it.
- **Tests:** `a_further_lane_makes_a_new_version_and_drops_no_read`, and `a_sheet_with_no_study_goes_on_past_a_bad_file_and_blames_no_key`.
