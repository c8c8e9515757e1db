# A sheet whose column of mates was misspelt lost half of its reads

- **Found by** an independent check of the clients.
- **How it showed:** With `fastq2`, `Fastq_2`, `Mate` or `file2`, the job was finalized without the mates, and volunteers saw their paths.
- **Cause:** Any column that is not known is a field.
- **Fix:** A sheet with files is refused if a further column's letters spell `file`, `fastq` or `mate`, or if one of its fields is named like a FASTQ file. A URL's query is no part of its name: at first a signed URL passed, and volunteers saw its secret.
  Other formats under other headings, such as `R2`, look like references, but have no use. So a pipeline is refused if a field names a URL or an existing file, of the same format as its row's file, that is neither input nor a side input, and that no command gets. A number at the end, as in `ann.fq.2.gz`, is no format.
- **Test:** `a_sheet_whose_mates_would_be_taken_for_a_field_is_refused`; `a_field_that_names_a_file_like_the_input_must_be_put_to_some_use`
- **Cost:** A label that looks so must be changed, even if a module reads it: a module chooses its columns only as it runs. A file of another format than its row's, or one that does not exist, is taken for no mate.
