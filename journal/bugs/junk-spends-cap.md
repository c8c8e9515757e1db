# Junk datagrams take a volunteer's PC out for the month

**This bug is open.**

- **Found by** reading, and shown by an independent check of volunteers' PCs.
- **How it showed:** A stranger with no key sent 300 MB to a worker with a cap of 200 MB. Within 20 s it was offline until the next billing day.
- **Cause:** The cap counts every datagram, and the worker does nothing to shed a flood.
- **Fix:** None yet. When unasked bytes pass a small share of the cap, move to another port, and then to no UDP.
- **Test:** [junk-spends-cap](../../tests/known-bugs/junk-spends-cap), which is expected to fail.
