# A job's own files made the disk seem to shrink, so it waited for the operator

- **Found by** an independent check of the grants.
- **What it took:** 24 MB of room, and a job of 1,500 files of 16,500 bytes. It should have failed for want of room. It waited for good, saying that a disk was lost, and nobody was admitted meanwhile.
- **Cause:** such a file takes five blocks, a quarter more than its length. The notary counted its files by length, so the difference looked like another program's files. Once that passed half of the scratch, the ledger took it for an outage, which fails no job.
- **Fix:** the notary counts whole blocks of 4 KiB, and so do the grants. Counting them only in the measure would have let a job fill the disk within its grant.
- **Test:** `files_are_granted_their_whole_blocks`.
- **Cost:** a claim grows by 4 KiB for each part, and for each file up to a quarter of the result. A file system with larger blocks still seems to shrink as it fills.
