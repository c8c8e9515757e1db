# A sheet named reads that were not counted

- **Found by** an independent check.
- **How it showed.** A column `hifi` with a BAM became a field: 1,400 of 4,900 k-mers. `long_reads` in an ENA report put `fastq_ftp` out of use.
- **Cause.** Only FASTQ, and files of the first file's format, were looked for. Any column of reads stood in for ENA's.
- **Fix.** Any further cell that names reads, by its ending or its first bytes, is refused. Long reads add to ENA's files.
- **Test.** `a_file_that_may_have_reads_is_not_passed_over`, `enas_report_may_have_further_columns_and_runs_without_files`
- **Cost.** A column of alignments beside FASTQ needs `--ignore-column`.
