# A drain could end while the only good copy was on the disk that left

- **Found by** an independent reading of the promises.
- **How it showed:** It was not seen on a grid. "All its copies" may be said for a week over a file that is damaged in place, and `remove-drained` went by that.
- **Cause:** Since restarts stopped reading the whole disk, nothing read the copies that had been there before the drain.
- **Fix:** During a drain, each notary that stays first catches up, and then reads all that it has before it confirms anything. A bad copy is fetched again, from the draining notary if need be.
  We weighed reading only the objects that the draining notary shares. That misses copies which it holds as a stand-in, and a drain is rare.
- **Test:** `during_a_drain_nothing_is_confirmed_before_a_copy_that_rotted_in_place_is_found`.
- **Cost:** A drain takes as long again as reading the fullest disk: 14 hours for 10 TB at 200 MB/s. A restart during it begins the reading again.
