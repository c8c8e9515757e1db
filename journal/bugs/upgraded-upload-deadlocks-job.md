# An upload from 0.4.0 counts as empty

- **Found by** an independent check of restores and upgrades.
- **How it showed:** An open upload held 92 MB of a disk of 200. After the upgrade a job was granted 116 MB, and the two waited for each other.
- **Cause:** Earlier formats charged parts only under a quota, and the migration takes that charge for the upload's size.
- **Fix:** **Open.** None has been built. Notaries should charge what they hold of such uploads.
- **Test:** [`upgraded-upload-deadlocks-job`](../../tests/known-bugs/upgraded-upload-deadlocks-job), which is expected to fail.
