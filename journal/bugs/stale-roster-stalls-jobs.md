# Jobs stood still beside a coordinator that had missed a rotation

**This bug is open.**

- **Found by** an independent check of the promises under faults.
- **How it showed:** One host of three missed a rotation of the signing key, and came back. Jobs of a few seconds did not end once a notary and some workers had their sessions with it.
- **Cause:** A runner adopts the roster of whichever coordinator welcomes it, also an older one than it has (`accept`, in `runner/src/session/dial.rs`), and then refuses capabilities under the new key.
- **Fix:** None yet. Keep the newer roster, and have a coordinator that is behind send runners on.
- **Test:** None yet.
