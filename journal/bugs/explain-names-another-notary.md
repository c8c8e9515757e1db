# With one notary, `job explain` spoke of another

- **Found by** an independent check.
- **How it showed:** Of a grid's only notary, it said that this "gets no work while they can reach another notary".
- **Cause:** The sentence about a notary that workers cannot connect to was the same in every grid.
- **Fix:** It says so only if the grid has a notary that is not cut off.
- **Test:** [`every-pc-is-firewalled`](../../tests/known-bugs/every-pc-is-firewalled) now fails on those words.
- **Cost:** None.
