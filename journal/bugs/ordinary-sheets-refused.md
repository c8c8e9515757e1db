# Sheets of ENA and nf-core were refused

- **Found by** an independent check.
- **How it showed.** One run with no files, or a `description` that ended in `.fastq.gz`, refused a whole report. So did the columns of scnanoseq, cutandrun and genomeassembler.
- **Cause.** Any row without a file was an error of the sheet, and the lists of columns lacked those.
- **Fix.** Such a run is lacking in its study, and the others go on. The columns are known.
- **Test.** `enas_report_may_have_further_columns_and_runs_without_files`, `the_sheets_of_nf_cores_pipelines_give_every_file_of_reads`
- **Cost.** None.
