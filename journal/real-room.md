# Room that is granted is really there

- **Problem.** [Grants](grants.md) rested on a model in which copies lie evenly and every file in a notary's folder has a grant. Nothing held that against the disks. Independent checks found nine bugs of room, and in most a job within its claim waited for ever.
- **Decision.** A file counts as room only if it has a grant, or gives way. A disk counts only for what placement will put on it before a save fails. The store itself removes surplus copies.
- **Result.** A test fills seven layouts of disks by the real placement, with 42 inputs each, and then stores the largest claim that the ledger allows. In format 5, 81 of the 244 that were admitted got stuck. In format 6, none does, and more fit.
- **Status.** Current.

## Which files count

| What | How it is counted |
|---|---|
| Scratch, cached outputs and downloads | As room, since they give way. |
| Anything else beside the store | As another program's. The measure used to list the exceptions, and missed two. |
| Parts that an earlier release, or a lost history, stored for an open upload | The notary has them charged when it starts. |
| What is given up during a backup | The ledger keeps its grant until the backup ends. |
| What a job's folder has beyond its grant, once the job has ended | As another program's, if a whole round of garbage collection has spared it, or a backup is open. |

The last row needs no list of causes. It covers a job with two histories, a contested ledger, and results' listings. We weighed using it alone, by argument. It comes up to 45 s late, which is too late for a deletion that is followed by a submission.
And an upload whose parts count as another's could never be closed on a half-full disk, since closing asks for their room again.

## What a disk will hold

A save fails once fewer than a quorum of disks have room. So all but the last few count in full, and the question is how much those few hold by then.

- **Sites.** With two sites, a disk fills as many times more slowly as its site has disks. With many sites, or for a third copy, all fill more alike. The ledger works out both ends, and takes the smaller.
- **Hashing.** What one disk gets has a standard deviation of at most half the root of the sum of the parts' squared sizes. The margin is four and a half of those for each of the last disks, less the scratch. It is at most the whole input, less half of the scratch. Four, less half the scratch, refused two jobs of 64 and 128 parts that fit. Four, less all of it, let an input of five parts get stuck. For 36,000 equal parts on a few disks that is nothing.

| Option | Verdict |
|---|---|
| Scale the last disks by the smallest site over the largest | Our first draft. By arithmetic it takes a sixth from a grid whose lone notary has twice the disk, which is the right way to build one. |
| Place every part in the ledger | Not built. It is exact only until a notary is added or stands in, and each change of hosts would hash every part again, in every replica. |
| Grant by each disk's reported free space | Not built. It needs one cut across the ledger and all disks, and parts that are still to come need a model anyway. |
| Let full notaries hand copies on, and change no grant | One part lies on two disks of three wherever it is moved. And moving the lone site's copy away gives up the second site. |

## Limits

- Where files lie too unevenly all the same, [the job fails](crowding.md). [Two cases are still open](bugs/claim-is-not-there.md).
- The margin is statistical. A submitter who searches for parts that hash alike can beat it, as they can fill the store.
- A folder is compared with its job's whole grant, so in a large grid only a job with no grant at all stands out. A running job's is not compared, since its own extra tallies would look like an outage. Those come out of the scratch.
