# A fetch gives up while a grid waits for its last host

- **Found by** an independent attack on the fixes for 0.6.0.
- **How it showed:** All three hosts lost power, and one came back 30 s after the others.
- **Cause:** [The wait for an outage](fetch-discards-all-at-short-outage.md) ends once any notary answers, even if that one is not ready.
- **Fix:** **Open.** None has been built.
- **Test:** [`fetch-gives-up-at-cold-start`](../../tests/known-bugs/fetch-gives-up-at-cold-start), which is expected to fail.
