# The sheets of nf-core and ENA were refused, with wrong advice

- **How it showed:** fetchngs' `fastq_ftp` was to be called `mate`. An ENA report's cell was looked for as one local file, and with a scheme added, was to be given whole to curl.
- **Cause:** Only four columns were known, and any other that named FASTQ was taken for a misspelt mate.
- **Fix:** [A table of known columns](../sheets.md). Several files in one cell of another column are refused as that.
- **Tests:** `sandbox/tests/sandbox/sheets.rs`, and `a_file_report_gives_a_job_for_each_run`.
