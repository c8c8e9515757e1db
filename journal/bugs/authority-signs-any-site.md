# The grid's certificate authority can vouch for any site

**This bug is open.**

- **Found by** reading the documents' limits.
- **How it showed:** A certificate for `bank.example`, signed with `ca.key`, verifies against the `ca.crt` that operators import into browsers.
- **Cause:** The authority has no name constraints.
- **Fix:** None yet. Add them, which needs a way to replace the authority when hosts are added.
- **Test:** [authority-signs-any-site](../../tests/known-bugs/authority-signs-any-site), which is expected to fail.
