# One PC that loses UDP has the whole shuffle forwarded

**This bug is open.**

- **Found by** an independent check of jobs under faults.
- **How it showed:** One worker of 32 lost UDP while it had a reducer. The notaries forwarded over 200 MB of a shuffle of 244, against a cap of 67. Small disks filled, and the job stood still.
- **Cause:** Whether a worker may have reducers is asked only when they are placed. Any one stranded reader is believed, and forwarding is charged to the producers. A notary never discards a forwarded copy.
- **Fix:** None yet. End such a worker's reducers, charge forwarding to the reader, and let a full notary drop forwarded copies.
- **Test:** [one-reducer-forwards-the-shuffle](../../tests/known-bugs/one-reducer-forwards-the-shuffle), which is expected to fail.
