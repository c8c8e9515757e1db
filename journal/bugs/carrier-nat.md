# Volunteers behind one carrier's NAT make a job of seconds take minutes

**This bug is open.**

- **Found by** reading, and shown by an independent check of volunteers' PCs.
- **How it showed:** Six homes shared a NAT that does not loop packets back. A job of 3 s took 438 s, and nothing was forwarded. With three of the six behind it, it took 8 s.
- **Cause:** Forwarding is decided from the declared reach alone. Failed dials are retried for ever, and never reported.
- **Fix:** None yet. Let a reader report a holder that it cannot dial, and forward for that pair, within the cap.
- **Test:** [carrier-nat](../../tests/known-bugs/carrier-nat), which is expected to fail.
