# After one host was replaced, a whole restore did not start

- **Found by** two independent checks of 0.6.0.
- **How it showed:** The replacement took its predecessor's file, whose ledger had been copied last. All three coordinators waited for `cluster recover --accept-data-loss`, which then lost nothing.
- **Cause:** The newest log was on a member that it did not list as a voter. Only a forced recovery could make the present members the voters. Our own test expected that.
- **Fix:** If every disk is restored or empty, every listed member is there, and only a minority of the old voters is gone, the recovery does so by itself. Taking only the store from such a file was weighed, but a file does not say whose it is.
- **Test:** `backups_from_before_a_minority_retired_restore_to_full_strength_by_themselves`.
- **Cost:** None.
