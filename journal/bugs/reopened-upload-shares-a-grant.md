# A reopened upload shares one grant between two results

- **Found by** reading the code. It has not been run.
- **How it would show:** A restore opens an upload again, whose result is still on the disks. It is closed with other reads. On a full store that job waited for ever within its claim. Nothing is lost, since notaries spare the first result.
- **Cause:** The first result's files count as the room for the job's own, which is right if the reads are the same. The ledger cannot tell.
- **Fix:** From format 7 the job is [crowded out](../crowding.md): it fails, and keeps its input. Granting both would refuse the usual case, in which the same reads are closed again on a half-full disk.
- **Test:** Only of that rule: `a_job_fails_and_keeps_its_input_once_no_quorum_of_disks_can_take_its_file`.
