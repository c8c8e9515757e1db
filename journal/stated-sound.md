# A job on doubted input needs its submitter's word, and the receipt repeats it

- **Problem.** A dataset that 0.5.0 kept [may give a wrong root](bugs/old-dataset-gives-old-wrong-root.md), and its parts do not show whether it will. The client's warning was lost in scripts and in Python, and no reader of the result saw it.
- **Decision.** The coordinators refuse such a job when its upload opens, and again when it is acknowledged. They refuse to close an upload whose sources are doubted. `--assume-sound` lifts that, and is logged while the upload is still open.
  The receipt then has one more assumption. A job that reads that result inherits it, and so does a merge. The dataset stays doubted, so each job needs the flag.
- **Status.** Current: [`coordinator/http/doubted_inputs`](../crates/nodes/coordinator/src/http/doubted_inputs.rs), [`ledger/older_readers`](../crates/core/ledger/src/older_readers.rs).

| Option, weighed and not built | Why not |
|---|---|
| A new format of receipt, with a field for it. | Earlier releases could not verify it. They print a further assumption as they do the others, and so does the public page. |
| Marking the dataset as sound, once. | It takes another command, and a mark that was set in error would need a way back. |
| Saying it in the receipt of every doubted job. | Existing receipts would change. |
| Accepting the flag in format 7. | Nothing there can record it, so the receipt would be silent. The refusal asks for `cluster activate`. |
