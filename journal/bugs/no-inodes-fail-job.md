# Another program's use of inodes failed a job within its claim

- **Found by** an independent attack on our fix, before its release.
- **How it showed:** Two disks of five had no inodes left, the other three filled with surplus copies, and after 35 s the job failed for "large files".
- **Cause:** [The rule for crowded disks](../crowding.md) took a refusal for proof that a disk had all it could hold, and measured only bytes.
- **Fix:** A notary that refuses a copy which its free bytes would hold says so, and the job waits.
- **Test:** `a_share_is_not_settled_on_a_disk_that_refuses_what_its_free_bytes_would_hold`. Only the finder's script was seen to fail without the fix.
- **Cost:** A job that is truly crowded out waits for as long as a disk has no inodes.
