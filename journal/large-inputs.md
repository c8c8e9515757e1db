# Inputs of up to 100 TB

- **Problem.** An independent review found that a job was accepted and then crawled from 56 TB, since its tasks outgrew the volunteers' disks, and was refused from 74 TB. No user's pipeline could take even 20.
- **Decision.** The planner sizes tasks by the median disk on offer. A pipe or a set of sources may declare its size, and is then planned and granted its room before the upload. What could never run is refused at once.
- **Status.** Current. The plans for 1 to 100 TB are tested, but **the largest job that was simulated to its end has 80 TB,** and took 3.0 times its floor.

| A task | Holds | Disk allowed for each base | So it takes |
|---|---|---|---|
| Mapper | Its input, and for a moment its output twice: about 1.3 bytes a base | 4 bytes | Under half of the median disk |
| Reducer | Its input and its table: about 0.7 | 2 bytes | The same |

The other half is for the outputs that a worker still holds. The widths stop at 8,000 mappers and 6,400 reducers, since the ledger takes 64 million pieces, and a job that begins during its upload may get 10,000 mappers.
[No notary holds all their tables](piece-tables.md). A shuffle that is larger than all the disks together runs in [passes](passes.md).
