# Healthy notaries withdrew in favour of a whole site whose ports were closed

- **Found by** an independent check of the fix of [firewalled-notaries-win](firewalled-notaries-win.md), which had left it.
- **How it showed:** Three of six notaries were behind one firewall that lacked the rule for their port. The other three withdrew, and the grid took no job. Nothing was lost.
- **Cause:** The closed notaries still pinged each other, so none said that it was unreached, and the others took them for the far side of a split.
- **Fix:** A notary whose pings still come is not counted for the other side. Since [a later fix](one-way-split.md), the closed side withdraws instead.
- **Test:** `of_six_notaries_that_are_split_in_halves_one_half_withdraws_and_jobs_and_fetches_go_on`, where it closes a site.
- **Cost:** None.
