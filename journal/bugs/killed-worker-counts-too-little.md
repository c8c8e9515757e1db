# A worker that was killed three times counted 6% too little

- **Found by** our own test, once, on a very busy machine.
- **How it showed:** It counted 5.89 MB of the 6.28 that crossed its line. It stayed within 5% of its cap.
- **Cause:** Not traced. It cannot count what peers send while it is dead, and a busy machine makes that longer.
- **Fix:** **Open.** None has been tried.
- **Test:** [`laptop.sh`](../../crates/nodes/assay/tests/hosts/laptop.sh), in which this one verdict is expected to fail.
