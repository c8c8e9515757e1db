# An older operator's folder brings back an authority that an earlier release replaced

- **Found by** an independent attack on the fixes of restores.
- **How it showed:** Users with the present `ca.crt` were locked out.
- **Cause:** The guard is a count, which only 0.7.0's `replace-authority` begins.
- **Fix:** **Open.** It could compare the issuers of the two certificates.
- **Test:** [`authority-replaced-by-older-release-returns`](../../tests/known-bugs/authority-replaced-by-older-release-returns), which is expected to fail.
- **Cost:** None yet.
