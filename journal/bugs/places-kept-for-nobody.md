# A restarted coordinator kept places for nobody

- **Found by** an independent check, in a grid whose other two coordinators were full.
- **How it showed:** The last of twelve newcomers got in after 47 s.
- **Cause:** After a restart, a coordinator kept its share of places for one lease, for the workers that were at work. It did not look whether they had sessions elsewhere.
- **Fix:** It keeps none if the leader's first view shows that all of them are here.
  We first kept as many places as the leader missed accounts, from moment to moment. That also freed places after a start of the whole grid, when the count lags, and an older test's grid was no longer full.
- **Test:** `no_place_is_kept_if_all_who_were_at_work_have_sessions_elsewhere` tests only the count. [The script](../../tests/known-bugs/places-kept-for-nobody) tests the whole, and is run by hand, since its limit of 25 s could pass on a busy machine.
- **Cost:** The first newcomers wait for that view, for 2 s at most. If even one account is missing, the whole share is still kept for 30 s.
