# A bucket's status of 200 proves nothing

- **Problem.** A proxy before a bucket may answer with a page of its own. Independent checks made one pass for [a listing](bugs/error-page-ends-listing.md), [a damaged object](bugs/maintenance-page-fails-job.md) and [a write](bugs/maintenance-page-passes-for-write.md), and [emptied a backup](bugs/error-page-empties-backup.md) with it. We had mended false 404s twice before, one place at a time.
- **Decision.** Before anything that cannot be undone, a reply needs a second one of another kind that agrees. A listing must say that it is one. A failed read needs the listing. A write needs a read or a listing. A backup needs the ledger.
- **Result.** Each of those pages now costs only time. A sound job makes one more read.
- **Status.** Current. Only mocks have sent such pages.

## Options

These were compared by argument.

| Question | Chosen | Not chosen |
|---|---|---|
| How is a page known? | It is not. We demand what the true answer must have. | By `Content-Type`, or by looking like HTML. An empty page has neither, and a pipeline's result may be HTML. |
| When is an object damaged? | The wrong reply has the size that the listing gives for that key, and `FORMAT` has a stamp's size. | `FORMAT` reads right before and after. A balancer with one bad server of several passes that. The listed size alone fails for an object that is as long as the page, and a result has 400,000. |
| When is it missing? | It is not found before and after a listing of that very key. If that names it, [the reply must say `NoSuchKey`](bugs/listed-lost-object-hangs-job.md). | After any listing that works, as before. That listing asked for the key as a folder, so it could never have named the object. |
| Which writes are read back? | Those that nothing counts later: a result's listing, a finalization record, and a move. | All. That doubles the traffic, and parts and result files are already counted by a listing before the job is acknowledged or finalized. |
| What must a backup have? | What its own ledger needs, which the coordinator writes beside its copy, and what the present ledger needs. | The present ledger alone, which forgets a job that is deleted during the backup. Reading the copied log, which takes a Raft member. |

We first left backups of disks alone, since a folder's listing fails instead of ending early. That overlooked [files that have rotted](bugs/backup-saves-damaged-file.md).

## Limits

- A host with no coordinator, or a backup that release 0.5 began, has only the present ledger to go by.
- A bucket that lists an object with the right size is believed to have its bytes, until they are read.
