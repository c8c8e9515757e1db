# The thief of a host kept the grid's account with the certificate authority

- **Found by** an independent check of the operator's tools.
- **How it showed:** The account's key lay on each coordinator's disk, and no step of the runbook changed it. With it a thief could order certificates for the page's name while its validation lasted, revoke the grid's, or deactivate the account, which ended renewals.
- **Cause:** The ledger kept the account, so that any leader could use it.
- **Fix:** Each order has a new account, whose key is only in the leader's memory. The leader deactivates an account that 0.3.0 stored.
- **Test:** `three_hosts_share_a_public_certificate_that_is_renewed_and_outlives_restarts_and_a_lost_disk` looks for the key on a disk. The deactivation was checked only by hand, by an upgrade against Pebble.
- **Cost:** One more ledger command, and the name is validated for every order. A CAA record cannot name one account. The certificate's own key is still on every coordinator, [as the threat model now says](../../docs/threat-model.md).
