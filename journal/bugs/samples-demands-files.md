# `job submit --samples` demanded the files that it replaces

- **Found by** an independent review.
- **How it showed.** The usage message asked for `<FILES>...`.
- **Cause.** Files were required unless a pipeline was named, and only a pipeline took a sheet.
- **Fix.** The k-mer job takes a sheet too, and counts each sample.
- **Test.** `each_sample_of_a_sheet_gets_one_job_however_often_it_is_submitted`
- **Cost.** None.
