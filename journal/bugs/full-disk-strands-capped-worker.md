# A worker with a data cap filled its owner's disk, and never freed it

- **Found by** an independent check of volunteers' PCs.
- **How it showed:** A job's outputs took the disk's last byte. At every start the worker then said that it could not save the month's count, and did not join.
- **Cause:** It saves that count before it connects, which takes a new file. And it deleted outputs only when a coordinator said so.
- **Fix:** If the count cannot be saved at a start, the worker deletes its job data, which can be made again, and saves it then.
- **Test:** [`job-data-is-stranded --restarted`](../../tests/known-bugs/job-data-is-stranded).
- **Cost:** Those outputs are made again. A worker can still fill a disk that has less room than its `--disk`.
