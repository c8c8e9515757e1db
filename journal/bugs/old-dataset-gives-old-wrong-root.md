# A dataset that 0.5.0 kept still has the comments of its FASTA as bases

- **Found by** an independent check of the clients in 0.6.0.
- **How it showed:** After the upgrade, a count of the dataset gave the old root, and a count of its file [the right one](fasta-comments-read-as-bases.md).
- **Cause:** A dataset for k-mers holds packed bases, as they were read then.
- **Fix:** None is possible. The packed letters of a comment are those of a read, and the text is gone, so such a dataset has the same bytes as a sound one of another file.
  But [the ledger knows](../older-readers.md) which datasets may be of that release. Until 0.9.0 only the client warned of one. The coordinators now refuse a job on it, unless [its submitter states that it is sound](../stated-sound.md).
- **Weighed again for 0.8.0:**
  - *Its counts.* A file's bytes less its bases are headers, line ends, qualities and comments, in unknown shares. Its records are the same in both readings.
  - *Its checksums.* They tell only somebody who has the file, and who can then upload it. To look for it under the receipt's name would make an answer depend on what lies in a folder.
  - *Files beside it.* One with the dataset's checksum is refused as a repeat already.
  - *A later upload of the same files.* Other parts prove nothing, since sound datasets are cut otherwise too. Its key [no longer finds the old job](checksums-overrule-other-parts.md).
- **Test:** `no_dataset_of_0_5_0_is_counted_without_a_word_of_how_that_release_read_it`, `a_pipeline_needs_a_statement_for_a_doubted_dataset_and_for_any_copy_of_it`, `sources_that_an_earlier_release_may_have_read_need_a_statement`.
- **Cost:** Sound datasets from before format 6 need `--assume-sound` too.
