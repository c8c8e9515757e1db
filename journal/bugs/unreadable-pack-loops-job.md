# A pack that could not be read made a job loop, and filled the disk

- **Found by** an independent check of 0.8.0.
- **How it showed:** Every read of the only notary's pack of result files failed, and writes succeeded. The outputs were called lost 48 to 65 times in 20 s, and each round appended them all. On a small disk the job failed for room.
- **Cause:** Saving them again always succeeded, so nothing backed off.
- **Fix:** A copy that replaces one which could not be read counts only once it has been read back. Otherwise it is cut off the pack again, and the save fails, so that another notary is asked or the attempt backs off.
- **Test:** [`unreadable-pack-loops-job`](../../tests/known-bugs/unreadable-pack-loops-job).
- **Cost:** One more read of each such copy.
