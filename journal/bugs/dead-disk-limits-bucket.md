# A dead notary's disk limits a bucket

- **Found by** an independent check that followed a review's leads.
- **How it showed:** One host was dead while the store moved. The empty bucket then had 13.9 MB free, and refused a job.
- **Cause:** The last disks leave the ledger only on their own notaries' word.
- **Fix:** When a notary reports a bucket, the coordinator also strikes out the disks of those that have no session. A notary whose store the grid has left reports nothing. No format changes.
- **Test:** [`room-follows-the-disks --bucket`](../../tests/known-bugs/room-follows-the-disks).
- **Cost:** None known.
