# A tar that ended in zeros lost its last members in silence

- **Found by** an independent check of [archives](../archives.md), before the release, which replaced the tails of archives with zeros.
- **How it showed:** A plain tar held `a.bam`, its index and `b.bam`. With zeros from any byte of the index on, only the reads of `a.bam` were counted. A download that reserves the file's size and is interrupted leaves such a file.
- **Cause:** Nothing checks the contents of a member that is left out. The zeros after it passed for the end marker, and for padding, of which any amount was allowed. Zeros that began at a member's header did the same.
- **Fix:** Over 4 MiB of zeros after an archive are refused. Fewer cannot be told from the padding of a tar with large records, so such a tar can still lose its last 4 MiB.
- **Narrowed since:** Padding ends a record, so over 10 KiB of it must bring the archive's length to a multiple of a power of two that holds it. For a tar of the usual records, a tail of 16 KiB then passes one time in eight, and one of 1 MiB one time in 512 (calculated).
  Allowing any size of record would catch nothing, since nearly every length has a divisor that fits.
- **Closed in 0.10.0:** Another check found a tail of 28,160 zeros that fitted. Now over 10 KiB are always refused, also after compressed data. Within 10 KiB [no fix can exist](../evidence-of-cuts.md#where-no-fix-can-exist).
- **Test:** `a_tar_whose_last_members_are_still_zeros_is_refused`.
- **Cost:** A whole tar with over 10 KiB of padding, as from `tar -b 128`, is refused, and must be unpacked.
