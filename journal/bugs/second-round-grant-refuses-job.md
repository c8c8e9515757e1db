# Room for a second round of tallies got a job refused that fits

- **Found by** the full tests, before the release.
- **How it showed:** A job of 400 Mbases lacked 344 kB on disks of 140 MB.
- **Cause:** [We granted every job](claim-is-not-there.md) a round that few ever need.
- **Fix:** We undid that grant, since only arithmetic has shown the need for it.
- **Test:** [`one-reducer-forwards-the-shuffle`](../../tests/known-bugs/one-reducer-forwards-the-shuffle), unchanged.
- **Cost:** The older bug is open again.
