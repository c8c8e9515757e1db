# Passes still multiply where the notaries have no room either

- **Found by** an independent attack on [the first fix](nested-passes-multiply.md).
- **How it showed:** A job of 128 tasks had not ended after 4,564 runs. With ample notaries it takes 214.
- **Cause:** A shuffle is made from the one before, and an output is kept whole until its pass ends. If the two do not fit on all disks together, each pass of the later one repeats the earlier. We had blamed `halved_for`, which skips that fix's guard when a notary is full.
- **Fix:** **Open.** We tried that guard for notaries too. Their tasks then fail for want of room, and are tried again without end, so it is worse unless they nearly have the room. It needs pieces that are deleted as they are read.

| Simulated: five shuffles of 12 MB, six PCs of 1.5 MB, and three notaries of | Attempts | With the guard |
|---|---|---|
| 10 MB | 2,031 | 469 |
| 6 MB | 2,458 | No end in an hour |
| 3 MB | No end in an hour | No end in an hour |

- **Test:** [`nested-passes-on-small-notaries`](../../tests/known-bugs/nested-passes-on-small-notaries), which is expected to fail.
