# An older operator's folder brings back an authority that an earlier release replaced

- **Found by** an independent attack on the fixes of restores.
- **How it showed:** Users with the present `ca.crt` were locked out.
- **Cause:** The guard is a count, which only 0.7.0's `replace-authority` begins.
- **Fix:** A certificate of another of the grid's authorities than the installed one's now needs a higher count. That also parts two copies of the folder which have reached the same count. Certificates of an outside authority are not compared.
- **Test:** `a_mended_folder_brings_no_replaced_authority_back`.
- **Cost:** A replacement that a release before 0.7.0 made, and that is not installed yet, is refused too. Make it again, or use `--force`.
