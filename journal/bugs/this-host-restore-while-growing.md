# `restore --this-host` took back a grid of one that was growing

- **Found by** an independent check of the operator's tools in 0.6.0.
- **How it showed:** After `add-host`, and before the new hosts were installed, the command was accepted. The grid then settled on the backup's ledger, and forgot later jobs.
- **Cause:** Its guard counted the coordinators in the settings, which list a host before it has the ledger.
- **Fix:** It also counts the voters in the ledger that it would replace.
- **Test:** `a_host_is_not_restored_alone_while_the_new_ones_of_its_settings_lack_the_ledger`.
- **Cost:** None.
