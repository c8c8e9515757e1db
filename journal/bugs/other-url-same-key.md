# Another URL is acknowledged under a used key as the first file's job

**This bug is open.**

- **Found by** an independent check of the fix of [signed-url-expires](signed-url-expires.md), which brought it.
- **How it showed:** Two files of equal size and ETag had URLs that differed in `design=`. The second submission printed the first job's id, and exited with 0.
- **Cause:** The fingerprint leaves out each parameter whose name contains "sig", "token", "expire" or "policy".
- **Fix:** None yet. Match whole names, and keep `token`.
- **Test:** [other-url-same-key](../../tests/known-bugs/other-url-same-key), which is expected to fail.
