# A notary's reboot deadlocks a job that is within its claim

- **Found by** an independent check of the store's room.
- **How it showed:** One notary of three was down during an upload to a well-filled store. The job then waited for ever, while the status showed free room.
- **Cause:** The other two kept the whole input, where the ledger counts two thirds for each. Only results' surplus copies are ever shed.
- **Fix:** **Open.** None has been built. A full notary should shed surplus copies of input, or hand one to a notary with room.
- **Test:** [`stand-in-copies-deadlock-job`](../../tests/known-bugs/stand-in-copies-deadlock-job), which is expected to fail.
