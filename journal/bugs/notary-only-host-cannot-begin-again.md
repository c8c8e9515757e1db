# A host with only a notary cannot be installed in a new grid

- **Found by:** an independent check of 0.9.0's tools for operators.
- **How it showed:** `install.sh --new-grid`, which the manual advises for every host after the loss of all ledgers, failed there and left the notary stopped.
- **Cause:** the script formatted a coordinator without looking for one.
- **Fix:** it looks.
- **Test:** `a_host_with_only_a_notary_is_installed_like_any_other_in_a_new_grid`.

The test's set-up first installed the new host together with the old ones, which the manual does not allow. In 2 of 19 runs the new notary was then not running, and nothing in the test restarts a service as systemd does. Its log was not kept.
The set-up now installs the old hosts first.
