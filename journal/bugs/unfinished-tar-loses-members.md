# A tar that ended in zeros lost its last members in silence

- **Found by** an independent check of [archives](../archives.md), before the release, which replaced the tails of archives with zeros.
- **How it showed:** A plain tar held `a.bam`, its index and `b.bam`. With zeros from any byte of the index on, only the reads of `a.bam` were counted. A download that reserves the file's size and is interrupted leaves such a file.
- **Cause:** Nothing checks the contents of a member that is left out. The zeros after it passed for the end marker, and for padding, of which any amount was allowed. Zeros that began at a member's header did the same.
- **Fix:** Over 4 MiB of zeros after an archive are refused. Fewer cannot be told from the padding of a tar with large records, so such a tar can still lose its last 4 MiB.
- **Test:** `a_tar_whose_last_members_are_still_zeros_is_refused`.
- **Cost:** None.
