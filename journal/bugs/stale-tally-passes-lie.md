# After a restore, a liar's output for an upload's earlier closing passed its seal

- **Found by** an independent check of the operator's tools.
- **How it showed:** An upload was open when a backup began, and was closed and worked on before the stores were saved. After the restore it was closed with another file. One volunteer handed in its
  old shards, and the job was finalized with the root of the earlier input. Honest shards broke their seals, and with other widths a notary panicked.
- **Cause:** What a proven table implies was stored under its job, round and task, and the store keeps the first object of a name. Also, a notary that had kept running sealed against the input
  that it had cached, for up to 15 s.
- **Fix:** Those tallies are named, in the store and in memory, by the hash of the job's pipeline and input too, as all other tallies were. A notary drops its cached jobs whenever a leader gets in touch.
- **Test:** `no_output_of_a_jobs_earlier_closing_passes_a_seal`, which fails without either half; `a_seal_that_was_given_out_for_another_pipeline_is_given_up_and_implies_nothing`; `a_seal_of_a_task_for_which_there_is_no_tally_is_given_up_without_a_panic`.
- **Cost:** A job that is running at the upgrade has its proven tables sealed again, and made again where nobody holds them. After an election each notary asks once more about each running job.

## All else that is kept under a job's id

An upload keeps its id when the ledger goes back: by a restore, a forced recovery, or snapshots of whole disks. Notaries and workers may keep running meanwhile. It can then get another input and other widths.
This list was made by reading. Two more entries were at fault, and are marked.

| What | Why the earlier closing's does no harm |
|---|---|
| Parts, attachments, piece tables and results in the store, and their caches | They are named by their bytes. |
| Tallies of parts and of groups | They are named by the parts, the program and the width. |
| The record that a job was finalized | It has the hash of the input and the pipeline, and finalizes no other. |
| The store's mark that a job's garbage is collected | A write removes it, and the ledger is asked before anything is deleted. |
| A notary's cached listing | It goes at the next collection. Until then a fetch can fail, but checks all against the receipt. |
| Loaded programs | They are cached with their pipeline. |
| Held outputs and cached inputs | They are offered by their root, and [signed again](restore-convicts-honest-workers.md) only for the same program, widths and inputs. |
| **Attempts under way, and answers and findings that wait for a leader** | Those of another [epoch](answer-from-before-a-restore.md) are ended. Snapshots begin none, so a capability now [names its plan](snapshot-convicts-honest.md). |
| **A seal that a notary had begun** | It now gives up if the job's pipeline is not its own. A list of tallies that is too short is an error, and no longer a panic. |
| Signed commitments | One counts only from its signer's own session, for an attempt that is open. Nobody else can replay it. |
| Storage acknowledgements, and what a client resumes from | They name bytes, and the store is [asked again](old-acknowledgement.md) before the job is acknowledged. |
| The tally key | It is the same again, but a worker has learned only whether its outputs passed. A restore forgets a conviction, and so gives one more guess. |
| The draw of a spot check | A mapper may have seen it, and can pass again with the same output. The seals still break. |
| The draws of auditors | They are made afresh, so colluders in a stage with no seal get a second draw, as from a second submission. |
| Coordinators' caches | The ledger does not go back under a process that runs. |
