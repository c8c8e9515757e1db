# A sheet's checksum was not compared

- **Found by** an independent check.
- **How it showed.** Half a file was counted although `md5` beside `fastq_ftp` said otherwise. A SHA-256 beside an MD5 was passed over. A dataset, or a key's earlier import, passed any checksum.
- **Cause.** Each way of naming files looked for its own few columns, and a file had one checksum. Nothing looked at what the grid had recorded.
- **Fix.** Every column of checksums must be of some file. A file that is not read again is held to its recorded SHA-256, or to the checksums that its import was held to ([the rule](../every-cell.md)).
- **Test.** `every_checksum_of_a_file_is_compared_also_when_its_url_is_not_read_again`, `a_dataset_is_read_with_other_columns_of_its_sheet_but_not_with_other_samples_or_checksums`, `what_could_lose_reads_or_skip_a_checksum_is_refused`
- **Cost.** An MD5 of a file that is not read again needs `--ignore-column`, unless its job is still listed and was held to it. An import with checksums logs one more entry.
