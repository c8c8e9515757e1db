# One read error while the store moved erased a finalized result

- **Found by** an independent check of the core.
- **How it showed:** A grid of one host moved its store to a bucket. One `lstat` of a job's folder failed. The notary copied the other jobs, and deleted them all.
- **Cause:** `object_store` leaves out of a disk's listing what it cannot `lstat`, and reports nothing. We had gone through our own code for failures that pass for "absent", but not through the library's, nor through `Path::exists`, which does the same.
- **Fix:** A disk is listed with `read_dir`, and any error fails the listing. That covers the records and marks that keep a result after a restore. The guards that ask whether a log, a snapshot, an incarnation, a backup or the mark of a restore exists now fail when they cannot tell. Those were found by reading, and have no test of their own.
- **Test:** [`stat-error-erases-moved-job`](../../tests/known-bugs/stat-error-erases-moved-job).
- **Cost:** A node whose disk gives such an error at its start exits, and is started again.
