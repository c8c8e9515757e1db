# A name picks one of several jobs or studies

- **Found by:** an independent check of 0.9.0's clients, in five forms.
- **How it showed:**
  - `--name study:april` made a second study. Deleting that by its name erased the study `april`, for good.
  - After a sample had a further lane, `job unpublish` with its name succeeded, and left the published version public. `job publish`, to correct a title, published the later and private version.
  - A job called `april-harbour` was passed over in silence for a later study's sample, so a query gave other counts.
  - Once a submitter had deleted her study, her queries answered from another submitter's study of that name.
- **Cause:** the look-ups guessed. They took a sample's name for its newest job, every earlier job of that name for a leftover, and the only study of a name for the one that was meant. `assay study` takes `study:` off a name, and `--name` did not.
- **Fix:** a name that may mean two things is refused, with their ids. A sample's published version still answers to its name for a change. Only a failed job is taken for a leftover. The ledger remembers who has deleted a study of a name.
  A study's name cannot begin with `study:`, and if an older one does, its namesake is changed only by id.
- **Tests:** `a_samples_name_is_refused_where_it_may_mean_a_published_version_or_another_job` and `a_studys_name_never_passes_to_another_study`.
- **Cost:** a name and an owner in the ledger for each deleted study. Studies that were deleted before format 9 are not remembered.
