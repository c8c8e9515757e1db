# The certificate that operators imported into browsers could vouch for any site

- **Found by** reading the documents' limits.
- **How it showed:** A certificate for `bank.example`, signed with `ca.key`, verified against the `ca.crt` that the guide said to import.
- **Cause:** One certificate served both browsers and assay's clients, and had no name constraints.
- **Fix:** Browsers import `browser.crt`, which has the same key, but holds only for the hosts' names, names below those, and the hosts' addresses. `ca.crt` stays as it is, and is for assay's clients and
  Prometheus alone. They call nothing but the grid, and with constraints every user would need a new file whenever a host is added.
- **Test:** `the_authority_that_browsers_import_vouches_for_no_other_site`. No browser was tried.
- **Cost:** A browser must import the file again to see a host that was added. One that has imported `ca.crt` is unprotected until that is removed, or `assay replace-authority` has destroyed its key.
