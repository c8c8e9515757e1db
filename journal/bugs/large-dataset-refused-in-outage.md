# A job on a large dataset was refused while one notary of three was down

- **Found by** an independent check of the store's room, as a lead.
- **How it showed:** "No notary can confirm that the input is stored", and the other two disks were full afterwards.
- **Cause:** A dataset was confirmed like an upload: each part with a copy on the absent notary was saved again, in room that nobody had granted.
- **Fix:** A dataset had its copies when it was acknowledged. While a notary is away, one reachable copy of each part is enough. Our first try asked whether a notary was *silent*, and filled the disks in the second before it was. So each is asked.
- **Test:** [`room-follows-the-disks --dataset`](../../tests/known-bugs/room-follows-the-disks).
- **Cost:** If that notary never returns, those parts have one copy until it is written off, like any other data.
