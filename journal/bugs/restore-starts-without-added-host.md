# A whole restore went back to an earlier day if its first host started last

- **Found by** looking for the mistake of [earlier-file-wins-beside-replacement](earlier-file-wins-beside-replacement.md) elsewhere, and shown on 0.7.0.
- **How it showed:** Three hosts were backed up on Monday, and four on Tuesday. The restore began on the fourth, and the others had Monday's files. They started first, and went on without it. It then stayed out as forked.
- **Cause:** Only absent *voters* were waited for, and Monday's logs did not know that the fourth was one. The count of disks that may have been rolled back covered that only if two hosts had been added.
- **Fix:** If no disk is intact, every listed member is waited for.
- **Test:** `a_member_that_was_added_since_the_others_files_is_waited_for`.
- **Cost:** A whole restore of five hosts also waits for one that was dead and demoted before the backup. Start it on an empty disk, or run `cluster recover`. Nothing changes after a power cut.
