# Jobs are slow while one site's notaries cannot dial the other's

**This bug is open.**

- **Found by** an independent check of the fix for [firewalled-notaries-win](firewalled-notaries-win.md).
- **How it showed:** Clients and workers reached every notary, and nobody withdrew. Jobs of 1 s took 4 to 27 s, and one had not ended after 60 s.
- **Cause:** Since that fix, a notary whose pings still come is no other side. So those that cannot dial it go on taking work, and cannot read what only its side holds.
- **Fix:** None yet. That fix stays, since without it a closed site stops the whole grid. The side that cannot be dialled should withdraw.
- **Test:** Expected to fail: `a_side_that_the_other_cannot_dial_withdraws`.
- **Cost:** None.
