# A notary that missed a rotation accepts the old signing key

**This bug is open.**

- **Found by** reading the fix of [old-tally-secret](old-tally-secret.md).
- **How it showed:** It handed out a result for a capability of the retired key that outlasts the day of grace. With its new settings it refuses.
- **Cause:** Coordinators learn of retired keys from the ledger, and notaries only from their settings.
- **Fix:** None yet. Tell notaries of retired keys in their sessions.
- **Test:** [old-key-at-stale-notary](../../tests/known-bugs/old-key-at-stale-notary), which is expected to fail.
