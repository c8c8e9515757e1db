# Two sites of unequal size deadlock a job

- **Found by** an independent check of the store's room.
- **How it showed:** The lone notary of one site and the smaller one of the other filled up, with the third half empty. No file of the result could get two copies.
- **Cause:** The ledger takes disks to fill evenly, and placement by sites does not fill them so.
- **Fix:** Notaries report their sites, and the last disks count only for what they hold when the others are full. That job is refused. See [the rule](../real-room.md).
- **Test:** `a_claim_fits_however_unequal_the_sites_and_however_few_the_parts`; [`room-follows-the-disks --sites`](../../tests/known-bugs/room-follows-the-disks).
- **Cost:** Such a grid takes less input: a fifth less in this case. It needs format 6.
