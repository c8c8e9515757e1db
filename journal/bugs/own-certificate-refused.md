# `install.sh` refused a certificate that the operator had brought

- **Found by** our test `no_edit_full_disk_or_old_copy_of_the_operators_folder_harms_the_grid`, before any release had it.
- **How it showed:** A certificate of an outside authority was refused as one "of an authority that has been replaced".
- **Cause:** [The comparison of issuers](authority-replaced-by-older-release-returns.md) knew the grid's own authority by its name, which the authority of every other grid has too.
- **Fix:** Each host's folder has the id of the grid's authority, in `own-authority`. Issuers are compared only if each of the two certificates is of its folder's own authority.
  Comparing the two ids alone would refuse a mended folder whose hosts have public certificates, where `replace-authority` cannot help.
- **Test:** That test, and `a_host_changes_to_an_outside_authority_and_to_another_and_back`.
- **Cost:** A folder of an earlier release has no id, so any issuer with that name counts as its own. If it is another grid's, run `assay reconfigure` and install once before you change the certificate.
