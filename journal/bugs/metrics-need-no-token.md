# Strangers can read the metrics

**This bug is open.**

- **Found by** reading the documents' limits.
- **How it showed:** A coordinator and a notary each answered `/metrics` with no token, at the port that clients use.
- **Cause:** The route has no check, and no port of its own.
- **Fix:** None yet. Demand a token, or serve it on a private port.
- **Test:** [metrics-need-no-token](../../tests/known-bugs/metrics-need-no-token), which is expected to fail.
