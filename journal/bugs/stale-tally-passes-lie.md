# After a restore, a liar's output for an upload's earlier closing passed its seal

- **Found by** an independent check of the operator's tools.
- **How it showed:** An upload was open when a backup began, and was closed and worked on before the stores were saved. After the restore it was closed with another file. One volunteer handed in its
  old shards, and the job was finalized with the root of the earlier input. Honest shards broke their seals, and with other widths a notary panicked.
- **Cause:** What a proven table implies was stored under its job, round and task, and the store keeps the first object of a name. Also, a notary that had kept running sealed against the input
  that it had cached, for up to 15 s.
- **Fix:** Those tallies are named, in the store and in memory, by the hash of the job's pipeline and input too, as all other tallies were. A notary drops its cached jobs whenever a leader gets in touch.
- **Test:** `no_output_of_a_jobs_earlier_closing_passes_a_seal`, which fails without either half.
- **Cost:** A job that is running at the upgrade has its proven tables sealed again, and made again where nobody holds them. After an election each notary asks once more about each running job.
