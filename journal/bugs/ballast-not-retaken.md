# A coordinator's ballast was not taken again after it was spent

- **Found by** reading the fix of [full-disk-stops-ledger](full-disk-stops-ledger.md).
- **How it showed:** On a small disk that a notary kept full, the coordinator had no room to give up the next time that another program took the reserve.
- **Cause:** It was taken only out of four times its size, which is more than a notary's least reserve.
- **Fix:** It grows by whatever is free beyond its own size.
- **Test:** `a_ballast_that_was_spent_is_taken_again_while_a_notary_keeps_the_disk_nearly_full`
- **Cost:** None.
