# One upload that was too large crashed every coordinator, for good

- **Found by** an independent check of the store.
- **How it showed:** with ledger and store on one disk, as installed, the notaries wrote until no byte was left. The coordinators then exited at every start, so nothing could be deleted.
- **Cause:** nothing kept room for the ledger.
- **Fix:** a notary claims room before each write (store, repair, upload spool, scratch, held outputs), and stops at a reserve (`limits/src/disk.rs`). Against other programs, a coordinator holds a nameless ballast file, and lets go of it when the disk is full (`raft/src/storage/ballast.rs`).
- **Test:** `the_ledger_has_room_whatever_fills_the_disk_that_it_shares_with_the_store`; `writes_that_are_under_way_cannot_be_promised_the_same_room`.
- **Cost:** up to 2 GiB of each notary's disk, and 16 MiB plus twice the ledger of each coordinator's. One `statvfs` for each write. An upload that has filled the disks still keeps running jobs waiting until it is deleted.
