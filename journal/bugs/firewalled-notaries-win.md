# Healthy notaries withdrew in favour of those whose ports were closed

- **Found by** an independent check of the core, under faults.
- **How it showed:** A firewall closed the ports of three of six notaries. The other three withdrew, and the grid took no job.
- **Cause:** A notary took all that it could not dial, and that had a session, for [the other side of a split](three-notaries-split-the-store.md). One behind a closed port still dials out, and so does one that is cut off from all others.
- **Fix:** A notary that too few others' pings reach tells the coordinators, and nobody counts it for the other side. A whole site that is closed took [a second fix](site-firewall-wins.md).
- **Test:** `of_six_notaries_that_are_split_in_halves_one_half_withdraws_and_jobs_and_fetches_go_on`, in its third and fourth parts. Its last part has notaries that are each alone, and fails if those are counted for the other side.
- **Cost:** One more alert, and one more field in a reply. The healthy half may still withdraw for a moment, until the alert has come.
