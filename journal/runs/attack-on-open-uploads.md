# An attack on the work that is done during an upload

- **Problem.** [Mapping during the upload](../early-work.md) touches what decides finality, and only its author had attacked it.
- **Decision.** An independent check read the change as a hostile submitter and a hostile worker, and then tried what looked weak, on real processes and in the simulator.
- **Result.** No wrong root, no early seal, and no part that was read too often or too seldom. Four faults are mended, and two stay open.
- **Status.** Current. It was one short review, with grids of at most 12 real workers.

## What worked, and is mended

**A submitter could have honest workers convicted,** by making its job's pipeline invalid after it was checked. The close adds the early mappers to the submitted pipeline. One with exactly the 4 million tasks that are allowed
then had too many, and every runner rejected its tasks. That includes a mapper that had run honestly before the close, and a notary's rejection convicts whoever signed anything else.
On a real grid, a mapper's holder left just after such a close. Its output was made again and rejected, and an honest worker was convicted. The ledger now checks the pipeline that the job will really have
(`the_mappers_that_are_taken_over_count_towards_a_pipelines_limits`, which failed before).

**One answer could hold up the log.** To find the reader of each changed piece, the ledger walked to it from the first, and a rejection changes every piece. With 50,000 readers for each reducer, a coordinator
confirmed nothing for over a minute, and a profile showed over nine tenths of its time in that walk. Every coordinator applies the same entries. The fault is older than the early work, and any submitter could
cause it. The readers are consecutive, so the ledger now adds. The same run, with the grid's start and the upload, then took a minute in all. There is no test, since only speed has changed.

**An upload's guess of its size could keep other jobs off the workers' disks.** Each early reducer has disk set aside for the whole input, by the submitter's word. With 20 MB uploaded and a guess that just filled
40 disks of 10 GB, another submitter's job took 490 s instead of 42 (simulated). Ten guesses that were not tuned cost it at most 8 s. An acknowledged job now disregards what is set aside for open uploads
(`the_size_that_an_open_upload_claims_keeps_no_other_job_from_the_workers_disks`, which failed before). So an honest upload's reducers may find a disk full, and be placed again.
A cap of half of each disk was the other option, but a full-size job's reducer needs most of one.

**The dashboard's chart left out the start of a job,** for as long as its upload had taken. Its points were timed from the first mapper, and then from the acknowledgement. This was read, and has no test.

## What stays open

- **The close inherits mappers whose piece tables are lost.** A grid's only notary was wiped during an upload, which was then resumed, so that the whole input was saved again. The reducers could not learn their pieces' names,
  since a restored output comes without its table. With 4 workers the job was right after 31 and 46 s, where it takes a few. With 12, only 50 of 80 reducers were done after 281 s, when the run was stopped. By then
  workers had made 137 outputs again, and notaries had run 27 tasks. It takes the loss of every copy of a table.
- **A small source that ends first fixes the reducers of a large job,** at as few as two for each worker, and `job open` has no `--reducers`. This was read, and not run.

## What held

Every real job's root was compared with `assay reference`.

| Tried | How |
|---|---|
| A file that is named twice, and again by another source; two `job add` of one source at once, with the same reads and with others; three `job close` at once | Real |
| One of three notaries wiped, and every worker replaced, just before the close, with half of the workers behind relays | Real |
| A final pipeline with one more stage than the early one, a lying mapper, and the leader killed at the close | Real |
| A pipe resumed with other reads while four of five workers slept, then a new leader, with every task audited | Real |
| Parts offered twice, out of order or never submitted, among failovers, lost disks, idle hours and hostile workers | Simulated, 3,608 seeds. All were right, and six took from 220 to 710 s, which was not looked into. |
| Guesses and splits of up to 2^64 bytes | Simulated |
| Taking over 1,234 different numbers of mappers, up to 61,396 | The ledger alone |
| A table or a whole input's tally before the close; a liar's output proven by the close; a worker that fails the job; a status that moves backward | Read |
