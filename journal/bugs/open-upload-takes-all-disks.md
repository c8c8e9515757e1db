# An upload that was never closed filled the volunteers' disks, and stopped other jobs

- **Found by** an independent check with lying workers.
- **How it showed:** beside another submitter's open upload, a job of 3 s had 17 of 71 tasks done after 100 s.
- **Cause:** early mappers' outputs are sole copies, so no worker gave them up.
- **Fix:** uploads are set aside as soon as a job is refused room, or the disks are over half full and the acknowledged jobs' outputs would not fit in the rest.
- **Test:** `an_open_upload_gives_its_disk_up_to_a_job_and_still_ends_once_it_is_acknowledged`.
- **Cost:** such an upload loses its early work, and has none done until its close.
