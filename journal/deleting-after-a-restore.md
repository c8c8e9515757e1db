# What the store deletes when the ledger has gone back

- **Problem.** After a forced recovery or a restore, the operator may still choose the newer ledger. The store guarded that one's results, but [not if a record was unreadable](bugs/unread-record-erases-result.md), [not its datasets](bugs/reopened-upload-erases-dataset.md), and it [took "unknown" for "no parts"](bugs/paused-notary-erases-dataset.md).
- **Decision.** Deleting takes a positive answer. Answers from two readings of the ledger must agree. A job's ending leaves a name in the store, and while there is a name that the present ledger does not account for, no result and no input of that job goes, unless the job is deleted.
- **Result.** No stored type changed, so notaries of 0.5.0 can share the store.
- **Status.** Current.

## Options

These were compared by argument.

| Option | Why not, or why |
|---|---|
| Note in the finalization record that the input was kept | The record is part of a logged command, so that takes a new format. Older records would lack the note, and an unreadable one must count as having it anyway. |
| Store each dataset's list of parts | It would free the second history's input sooner. But the list has megabytes, and is one more thing that can be unreadable. |
| Never prune the input of a job that keeps one | Parts of abandoned sources would stay with every dataset, in room that nobody granted. |
| Go by names, and spare both inputs (chosen) | It costs room only for a job that really has two histories. |

Our first draft had only the finalization record, which a job that failed with its input kept never gets. Such a job now leaves an empty file that is named for its parts.

## Limits

- Before format 6, one such mark [cannot stop an erasure](bugs/expired-upload-erases-dataset.md) if the ledger needs nothing at all of the job.
- A notary that missed the first ending has no name to go by, and deletes its own copies. The others keep theirs.
