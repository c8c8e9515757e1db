# With small notaries, a reboot's surplus was never shed

- **Found by** an independent check of [shedding](../shedding-surplus-copies.md).
- **How it showed:** Two notaries of six had small, full disks, and a large one was down during an upload. A third of the parts kept four copies, and a later upload waited for room that it had been granted.
- **Cause:** A copy went only once every owner had its own, and a full owner never does.
- **Fix:** Any notary that ranks before the shedder may be a witness. There must be as many as the object has owners, at two sites or at the shedder's own. The argument by marks never needed them to be owners.
  At first 28 surplus copies were still left after 140 s: notaries that had started together marked their copies at the same moments. With a random pause after each round, none was left after 60 s. That is one run of each.
- **Test:** `of_two_stand_ins_for_an_owner_that_never_gets_its_copy_one_stays_unless_both_are_needed_for_two_sites`.
- **Cost:** A stand-in for a full notary asks that one about each such copy in every round, in vain.
