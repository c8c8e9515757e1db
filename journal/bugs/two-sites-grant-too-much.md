# Two sites of unequal size deadlock a job

- **Found by** an independent check of the store's room.
- **How it showed:** The lone notary of one site and the smaller one of the other filled up, with the third half empty. No file of the result could get two copies.
- **Cause:** The ledger takes disks to fill evenly, and placement by sites does not fill them so.
- **Fix:** **Open.** None has been built. A full notary should shed surplus copies of input, or hand one to a notary with room.
- **Test:** [`two-sites-grant-too-much`](../../tests/known-bugs/two-sites-grant-too-much), which is expected to fail.
