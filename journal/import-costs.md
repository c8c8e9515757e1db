# What an import may cost

## The problem

An import's costs were bounded by what its request said, or not at all. One task took 3 GB, and a quota of 1 MB filled a disk. And on a nearly full disk the import got in its own way:
`full-store-downloads-again` failed 3 runs of 25.

## The rules

**Each cost is bounded by what is really taken.** We went through the listing, the task, and both routes of side inputs.

| Cost | Bound |
|---|---|
| Parts in memory | 136 MiB by their real sizes, and the one being cut. A part larger than all before it may pass that once. |
| Records, and steps of checksums | Charged to the upload, or left out. A step is at least 1 MiB. |
| A parsed request | 200,000 items a list, checked while parsing. By arithmetic, 80 MB of empty strings had been 27 million look-ups, all made before the first ran. |
| A URL, and a pattern | 64 KiB, and the length of a file's name. |
| Signatures | One for each job, with a yield between two. |
| Finding a folder in a result | A binary search, in place of a pass over the listing for each URL. |
| A stream that is set aside | Half of the disk's free room, like the spool. It is charged to nobody, and does not give way. |

**Only a real lack of room ends a task.** Three things could fake one:

1. *The spool held it.* We forced that with a gzip file whose first 4 MiB unpack to nothing, so that all of it is spooled before a part is saved. The file was then sent 2.8 times in 3 runs of 3, and is now sent 1.8 times.
   A claim that would fail first has the spool delete its newest blocks.
2. *Writes that overlap count twice,* as claims and as bytes on the disk. A part that the disk refuses is saved once more by itself.
3. *The disk's size wavered.* A walk during writes counts some bytes twice or not at all, so the ledger refused a part and then took it. A walk now gives a least and a most, and the size moves only as far as two walks demand.
   The pause between walks follows the quicker of the last two, since one stall of 3 s had meant ten minutes.

Only the first was seen on real processes. The others are from reading.

## Options that we weighed, and did not build

- **Have the task empty the spool and try again.** Uploads and other jobs' results would still have been refused for a cache's sake.
- **Grant the spool its room in the ledger.** Room for what can be fetched again would then keep jobs out.
- **Keep records on the notary's own disk.** Another notary could not then resume the import.
- **Bound the records of an upload by a constant.** Uploads are many, and the operator would still not see whose bytes they were.
