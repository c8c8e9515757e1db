# A report in an archive was counted as reads

- **Found by** an independent check.
- **How it showed:** FastQC's `fastqc_data.txt` begins its sections with `>>`, and lists sequences. In a tar.gz it added 104 k-mers to 7,000, with a warning about spaces.
- **Cause:** It parses as FASTA, and letters that are no bases only drew a warning.
- **Fix:** In an archive it is a note. Anywhere, sequences with blanks or with letters that DNA has not [are refused](../warnings.md).
- **Test:** `each_member_is_a_file_of_its_own_and_notes_are_left_out_aloud`; `what_seems_to_be_no_input_of_its_job_is_read_only_when_asked`.
- **Cost:** RNA, alignments and spaced sequences need converting, or `--as-is`.
