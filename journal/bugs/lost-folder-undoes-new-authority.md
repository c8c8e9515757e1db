# A mended copy of the operator's folder undid `replace-authority`

- **Found by** an independent check of the operator's tools in 0.7.0.
- **How it showed:** The folder was lost, and an older copy was brought up to date by the runbook. The hosts then served their replaced certificates again, and users of the new `ca.crt` were locked out.
- **Cause:** The runbook copies the revision, which was all that showed the change. No host has the authority's key.
- **Fix:** The grid counts its replaced authorities, and `install.sh` refuses a lower count. Comparing the certificates' issuers would have refused every new authority too.
- **Test:** `a_mended_folder_brings_no_replaced_authority_back`.
- **Cost:** After such a loss, users need a new `ca.crt` once more. A replacement that an earlier release made [was not counted](authority-replaced-by-older-release-returns.md).
