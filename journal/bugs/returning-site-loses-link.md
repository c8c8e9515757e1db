# A retired site that was added again lost its link

- **Found by** an independent reading of the code, and then shown by our test.
- **How it showed:** `grid.toml` still gave the site a link, yet `add-host HOST@SITE` wrote a notary without a limit.
- **Cause:** The links of sites without notaries were dropped before the host was added.
- **Fix:** `add-host` drops them afterwards.
- **Test:** `a_retired_site_that_is_added_again_keeps_the_link_that_the_settings_show`.
- **Cost:** None. Any other change in between still takes the link out of `grid.toml`.
