# `replace-host` forgot the host's site

- **Found by** an independent check of the operator's tools.
- **How it showed:** After `assay replace-host B B`, B had no site, and nothing said so. A sixth of the parts then had both copies at one site, and were lost with it.
- **Cause:** The successor took over the folder of the data, but not the site. It also lost its share of the site's link.
- **Fix:** The site stays unless another is named. Site names that differ only in case are refused, and so is a replacement that leaves a link without a notary. Other misspellings cannot be told from a new site, so `add-host` and `replace-host` print every notary's site.
- **Test:** `a_replacement_stays_at_its_site_unless_another_is_named`.
- **Cost:** A host that moves to a site of its own must be given a name for it. A site that was already dropped must be put back into `grid.toml`.
