# A dead notary's disk limits a bucket

- **Found by** an independent check that followed a review's leads.
- **How it showed:** One host was dead while the store moved. The empty bucket then had 13.9 MB free, and refused a job.
- **Cause:** The last disks leave the ledger only on their own notaries' word.
- **Fix:** **Open.** None has been built. A measure of a bucket should clear all disks.
- **Test:** [`dead-disk-limits-bucket`](../../tests/known-bugs/dead-disk-limits-bucket), which is expected to fail.
