# A job whose files fit too few disks fails

- **Problem.** A file's size is known only after its job has its grant. One of 26 MB left three of five disks of 40 MB with too little for the rest, and the job [waited for ever](bugs/claim-is-not-there.md).
- **Decision.** The ledger goes by what has happened. If a save has failed, and so many disks are full of granted files that it can never have a quorum, the job waits like one that has outgrown its claim. If no other job can end, it fails and keeps its input.
- **Result.** That job ends. The rule names no cause, so it should also end a job that [shares its folder with an earlier result](bugs/reopened-upload-shares-a-grant.md), or whose parts were chosen to hash alike. Neither has been run.
- **Status.** Current, from format 7. The code is in [`ledger/room/crowding`](../crates/core/ledger/src/room/crowding.rs) and [`notary/room/crowding`](../crates/nodes/notary/src/room/crowding.rs).

## What may not fail a job

| A disk also refuses writes for | So |
|---|---|
| Scratch and caches | They count as room. |
| Garbage | The notary reads the grants, lets a whole round of collection pass, and only then measures. The ledger takes its word only if the grants are still the same, and forgets it when any room is given up. |
| Surplus copies | A round of shedding must have passed too. If that left any, every other notary must have had all that it has room for. One whose free bytes would hold a copy that it was refused has not: it has just got room, or lacks something else. Without that, an independent check failed a job in 35 s by using up two disks' inodes. |
| Another program's files, or a lost disk | The notary reports its measure first, and no job fails whose stores have shrunk. |
| A backup | No job is crowded out while one is open. |

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Apply the door's margin for uneven hashing as each file is proven | By arithmetic it fails nine files of a seventh of a disk, which fit however they fall. |
| Fail a job whose save is refused although it has its grant | The first refusal is often what makes the scratch give way. |
| Fail it once saves have been refused for some time | No time is right for both a small grid and a shedding of terabytes. |
| Put each file on the emptiest disks | The job above would fit. But repair and shedding move copies to their owners, and two files of 26 MB would still not fit. |
| **Fail it on the word of enough disks** | Chosen. |

## Limits

- A job can fail for the large files of another that has ended, if it was admitted before their size was known.
- While a notary is silent, or refuses copies that its free bytes would hold, and others hold surplus copies, the job waits.
- While other jobs begin or end more often than twice a minute, no notary's word is taken, and the job waits.
