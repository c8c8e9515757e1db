# A heading of two lines failed a study after its upload

- **Found by** an independent check.
- **How it showed.** Every sample got a job, and then the study was refused at each try. So were fields of over 64 KiB.
- **Cause.** Only cells were put on one line, and only the coordinator checked the fields.
- **Fix.** Headings are put on one line too, and the client checks the size first.
- **Test.** `a_study_keeps_every_field_and_no_secret_and_goes_on_past_a_run_without_files`, `a_sheet_in_doubt_is_refused_before_any_upload_and_one_flag_settles_it`
- **Cost.** None.
