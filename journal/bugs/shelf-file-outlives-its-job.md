# A cached output outlived its job after a disk error

- **Found by** an independent check with faulty disks.
- **How it showed:** Once. A file in a notary's `shelf` was still there after every job had been deleted.
- **Cause:** We found two ways, and do not know which it was. A deletion that failed was never repeated, and a file that could not be read at the start was taken for another program's.
- **Fix:** A runner remembers both, and tries them again whenever a job ends. It still deletes only a file that begins like its own.
- **Test:** `a_file_that_could_not_be_deleted_goes_when_a_later_job_ends`, for the first way.
- **Cost:** None.
