# A copy of the wrong length counted as good, so replacing another disk lost input

- **Found by** an independent check of the store.
- **How it showed:** One copy of a part was cut in half. The status said "Every object has all its copies", the other holder's disk was replaced, and the part was lost.
- **Cause:** The survey compared only names. The status did not wait for the scrub at start-up, and a grid of one host had none.
- **Fix:** A notary reads each copy whose length differs from the ledger's or another notary's, and replaces it if it is bad. It confirms nothing until it has read its disk back after a start, and the status says so. One host scrubs too.
- **Test:** `a_copy_of_the_wrong_length_is_not_counted`, `a_notary_confirms_nothing_until_it_has_read_its_disk_back`.
- **Cost:** After a restart, "Every object has all its copies" waits until that disk has been read: about three hours for 10 TB at 1 GB/s. The notary is ready and works meanwhile.
