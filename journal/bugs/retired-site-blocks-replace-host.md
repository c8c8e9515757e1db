# The link of a retired site stopped `replace-host`

- **Found by** an independent check of the operator's tools in 0.7.0.
- **How it showed:** After the last host of a site with a link was removed, replacing any other was refused: "the site has a link, and no notary".
- **Cause:** The link stayed in the settings, where it looked like a typo.
- **Fix:** The next change drops it. A link that is added for an unknown site is still refused.
- **Test:** `the_link_of_a_retired_site_stops_no_replacement`.
- **Cost:** A site that returns needs its link set again.
