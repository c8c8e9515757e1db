# An input of few parts deadlocks its job

- **Found by** an independent check of the store's room.
- **How it showed:** One part of 51 MB lay on two of three disks of 75 MB. They filled before the result was stored.
- **Cause:** The ledger spreads an input's two copies evenly over the three disks.
- **Fix:** **Open.** None has been built. A full notary should shed surplus copies of input, or hand one to a notary with room.
- **Test:** [`few-parts-grant-too-much`](../../tests/known-bugs/few-parts-grant-too-much), which is expected to fail.
