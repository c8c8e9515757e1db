# A sheet whose column of mates was misspelt lost half of its reads

- **Found by** an independent check of the clients.
- **How it showed:** With `fastq2`, `Fastq_2`, `Mate` or `file2`, the job was finalized without the mates, and volunteers saw their paths.
- **Cause:** Any column that is not known is a field.
- **Fix:** A sheet with files is refused if a further column's letters spell `file`, `fastq` or `mate`, or if one of its fields is named like a FASTQ file.
- **Test:** `a_sheet_whose_mates_would_be_taken_for_a_field_is_refused`
- **Cost:** A label that looks so must be renamed. Files of another format under another heading, such as `R2`, are still a field: they cannot be told from the name of a reference.
