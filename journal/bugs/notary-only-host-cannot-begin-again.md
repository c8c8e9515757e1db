# A host with only a notary cannot be installed in a new grid

- **Found by:** an independent check of 0.9.0's tools for operators.
- **How it showed:** `install.sh --new-grid`, which the manual advises for every host after the loss of all ledgers, failed there and left the notary stopped.
- **Cause:** the script formatted a coordinator without looking for one.
- **Fix:** it looks.
- **Test:** `a_host_with_only_a_notary_is_installed_like_any_other_in_a_new_grid`.

The test's set-up first installed the new host together with the old ones, which the manual does not allow. In 4 of 75 runs a coordinator with the old settings then turned the new notary away, and nothing in the test restarts a service as systemd does.
The set-up now installs the old hosts first, and passed 36 runs of 36 under load.
