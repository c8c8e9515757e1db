# A coordinator that was cut off went on sending an unpublished result

- **Found by** an independent check.
- **How it showed:** It lost its peers during a stranger's download. The whole result arrived after `job unpublish` had succeeded.
- **Cause:** Each piece was checked against its own copy of the ledger, however old.
- **Fix:** A download needs a reading that a majority has confirmed within the last second. It pauses without one, and ends after a lease.
- **Test:** `with_no_majority_a_coordinator_ends_its_public_downloads_and_a_notary_believes_no_token`.
- **Cost:** One read of the ledger a second for each download, and a pause in each election.
