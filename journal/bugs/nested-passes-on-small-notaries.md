# Passes still multiply where the notaries have no room either

- **Found by** an independent attack on [the first fix](nested-passes-multiply.md).
- **How it showed:** A job of 128 tasks had not ended after 4,564 runs. With ample notaries it takes 214.
- **Cause,** by reading: `halved_for` skips that fix's guard when a notary is full.
- **Fix:** **Open.** None has been tried.
- **Test:** [`nested-passes-on-small-notaries`](../../tests/known-bugs/nested-passes-on-small-notaries), which is expected to fail.
