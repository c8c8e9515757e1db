# A restore shows the name of an anonymous volunteer (open)

- **Found by:** an independent check of 0.9.0's tools for operators.
- **How it showed:** an account was made anonymous after a backup. After a whole restore with every disk intact, its name was on the public page again.
- **Cause:** the lists that outlast a restore have revocations, suspensions and publications, and not this flag.
- **Fix:** none has been tried yet. The flag needs a counter like a suspension's, so that the later of two choices wins. Until then, the manual's steps of a restore have the operator hide such names again.
- **Test:** `restore_shows_anonymous_volunteer`, which is expected to fail.
