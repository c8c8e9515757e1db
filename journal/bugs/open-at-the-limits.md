# Bugs at the limits that are still open

An independent check of release 0.9.0 found these, on separate processes of the unchanged program. None gives a wrong result or loses an acknowledged one. The causes come from reading the code.

Each has a script that is expected to fail. CI runs those that are marked. The others need many cores or minutes, or the `blkio` controller of cgroup v1, and are run [by hand](../../tests/known-bugs/README.md).

## Jobs that stop, loop or fail

| Script | What happens | Cause | In CI |
|---|---|---|---|
| [own-results-block-scratch-job](../../tests/known-bugs/own-results-block-scratch-job) | On an empty grid with no fault, a pipeline with scratch files deadlocks on the notaries' disks, against its own results. | A job's claim covers its results, but not the scratch files of the tasks that notaries run. The job fails only if those would fit on no empty disk, so any lesser want of room is waited out for ever. | yes |
| [lost-pcs-stall-scratch-job](../../tests/known-bugs/lost-pcs-stall-scratch-job) | PCs that are switched off for 10 s stop a pipeline with scratch files until the operator deletes data, while all PCs stand idle. | Two silent auditors make a task disputed, which only a notary's run settles. That run needs all of `scratch_mib` at once, and the job's claim has no room for it. | yes |
| [lost-pcs-fail-scratch-job](../../tests/known-bugs/lost-pcs-fail-scratch-job) | PCs that are switched off for 10 s make a pipeline with scratch files fail for good, although the volunteers can finish it. | Two silent auditors hand a task to the notaries, and scratch files that fit on no notary's disk fail the job whatever brought the run about. Nothing compares `scratch_mib` with those disks at submission. | yes |
| [output-that-fits-nowhere-loops](../../tests/known-bugs/output-that-fits-nowhere-loops) | A task whose output fits on no disk is run again and again. | The scheduler passes the task between workers and notaries, although a notary has hashed the output to its end, and so knows its size. | yes |
| [upload-waits-for-its-own-mappers](../../tests/known-bugs/upload-waits-for-its-own-mappers) | An upload that has been granted its room stops, because the outputs of its own early mappers have filled the notaries' disks. | Early work is evicted only for an upload that has none of its own. | yes |
| [many-submitters-restart-worker](../../tests/known-bugs/many-submitters-restart-worker) | Ordinary pipelines of several submitters, each within its declared memory, make a PC with the default limits restart again and again. | A core is shared in time slices, so seven tasks can be begun on one. Each paused one keeps its unspilled output, which is in no budget of memory. | yes |

## Steps that take long

| Script | What happens | Cause | In CI |
|---|---|---|---|
| [long-close-loses-its-room](../../tests/known-bugs/long-close-loses-its-room) | A job that was granted its room is refused for lack of room after its whole upload, if its close takes over a minute. | The ledger takes back the claim of an upload that has had no new part for 60 s, and a close brings none. |  |
| [long-close-deletes-all-mapping](../../tests/known-bugs/long-close-deletes-all-mapping) | If a job's close takes over an hour, its upload is taken for abandoned, and all that the volunteers have mapped is deleted. | An early job counts as abandoned an hour after its last new part, and a close brings none. |  |
| [long-reboot-refuses-granted-upload](../../tests/known-bugs/long-reboot-refuses-granted-upload) | If one notary of three is away for ten minutes during an upload, a job that was granted its room is refused, and does not wait. | After 600 s the notary's disk no longer counts. The claim has no room for its parts' tallies, so each new part asks for room anew, and gets a final refusal. |  |
| [granted-upload-outgrows-its-grant](../../tests/known-bugs/granted-upload-outgrows-its-grant) | A job whose size was declared rightly is let in, and then refused part-way, since its grant had no room for its parts' tallies. | Tallies are counted only for the parts that have come, so each new part asks for more than the claim has. |  |
| [resume-sends-saved-parts-again](../../tests/known-bugs/resume-sends-saved-parts-again) | An upload that is resumed sends saved parts again, if they are not in the notaries' page cache. | To tell whether a part is saved, two notaries read it through, and after 5 s the answer is no. The client asks about a whole window at once, so the questions queue for longer. |  |
| [resumed-fetch-deletes-what-had-come](../../tests/known-bugs/resumed-fetch-deletes-what-had-come) | One failed write makes a fetch delete every file that had come whole, also those that earlier runs had fetched. | Any error of the client's own disk removes the hidden folder, whoever filled the disk. |  |
| [fetch-only-discards-kept-files](../../tests/known-bugs/fetch-only-discards-kept-files) | A fetch with --only deletes all that an interrupted whole fetch had kept in that folder. | A fetch removes from the hidden folder whatever it does not want now. | yes |

## Work that is wasted

| Script | What happens | Cause | In CI |
|---|---|---|---|
| [many-sources-collapse-upload](../../tests/known-bugs/many-sources-collapse-upload) | With 170 sources at once behind a scarce link, next to nothing is saved, and sources fail, although no node has a fault. | Each source keeps 16 parts under way, each on a connection of its own. Past 768 connections a notary evicts the oldest, which is the part nearest to its end, and its source dials again at once. |  |
| [unstated-link-collapses](../../tests/known-bugs/unstated-link-collapses) | Behind a scarce link whose rate the grid was not told, which is the default, a job sends its input about nine times, and workers lose their sessions. | The mappers' window and the notaries' bound on downloads both need a stated rate, and nothing measures it. |  |
| [notary-short-of-files-stops-upload](../../tests/known-bugs/notary-short-of-files-stops-upload) | Notaries that have few open files for their fleet stop an upload for minutes, withdraw, and exit. | A notary neither raises its soft limit nor fits its connections to it. A ping that fails for want of a file counts as the other's silence. |  |
| [short-outage-remakes-every-output](../../tests/known-bugs/short-outage-remakes-every-output) | After the operator's line has been down for four seconds, every mapper is run again, although no PC left and no output was lost. | Each output whose holders have been silent for as long as the stage's quickest run is marked to be copied. That happens to all at once, and the mark stays when they are heard again. | yes |
| [brief-absence-cuts-job-into-passes](../../tests/known-bugs/brief-absence-cuts-job-into-passes) | If most PCs restart during an upload, the leader cuts into passes a job that fits the disks six times, so that every mapper runs again. | Until the last mapper has run, a pass is narrowed at the first tick at which the workers then known have too little room. Nothing waits for the absent, and no pass is widened. | yes |
| [hot-keys-rerun-every-mapper](../../tests/known-bugs/hot-keys-rerun-every-mapper) | A reducer that is too large for a volunteer's disk has all mappers run again, two or three times, although the shuffle fits the disks nearly three times. | Whether a task could fit at all is judged by its stage's usual input, and not by its own. So the mappers' pieces get the blame, and the pass is halved. |  |
| [large-reducers-multiply-passes](../../tests/known-bugs/large-reducers-multiply-passes) | If a reducer nearly fills a volunteer's disk, a job runs in 12 passes where 3 or 4 would do, with most of the disks empty. | Room for a whole reducer is kept on every worker, although a pass has far fewer reducers than there are workers. |  |
| [lone-notary-of-a-site-holds-up-jobs](../../tests/known-bugs/lone-notary-of-a-site-holds-up-jobs) | On a grid of two sites, a job of a second takes minutes while large packets to the second site's only notary are lost. | Small pings still pass, so the site is not silent, and every save waits for a copy there. A notary is found to lag only beside others outside the writer's site, and there are none. | yes |
