# Commands that we advised made results of damaged files

- **Found by** an independent check.
- **How it showed:** The advised `seqtk`, `samtools fastq` and a trimmer exited with 0 on cut files. `7z e -so` joined a note to a genome. Four messages still advised a pipe from `curl`, and one put a sheet's cell unquoted into a command.
- **Cause:** Advice was written message by message, and nobody ran it on damaged files.
- **Fix:** [One table has all advice](../advised-commands.md), and none of it has a user's text.
- **Test:** `no_advised_command_makes_a_result_of_a_damaged_file`; `no_message_or_document_advises_a_command_that_is_not_in_the_table`.
- **Cost:** SAM, SRA, 7z, RAR and `.Z` have no one-line way round.
