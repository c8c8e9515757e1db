# One truncated file stopped a sheet

- **How it showed:** The later samples got no job, and the error did not say so.
- **Cause:** Only a key that was in use counted as one sample's own problem. Any other error ended the command.
- **Fix:** After any failure the client asks whether the grid still answers, and goes on if it does. The last line counts the samples that have no job.
- **Tests:** `a_bad_file_holds_up_no_other_sample_and_a_later_sheet_needs_no_earlier_reads`, and `a_sheet_with_no_study_goes_on_past_a_bad_file_and_blames_no_key`.
