# One lie fails a job whose scratch files fit on no notary (open)

- **Found by:** an independent check of [the rule for unproven bytes](../reads-of-unproven-bytes.md).
- **How it showed:** a sealed stage declared 1,000 MiB of scratch files, on notaries of 800 MB. It ends if nobody lies. After one lie it failed within seconds, and nobody was convicted. Release 0.9.0 does the same.
- **Cause:** a broken seal has a notary run the task, and nothing compares `scratch_mib` with the notaries' disks at submission.
- **Fix:** none has been tried yet. Such a job should be refused at the door, and its grant should include that scratch space.
- **Test:** `one_lie_fails_scratch_job`, which is expected to fail.
