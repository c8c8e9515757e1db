# One stolen release key signs updates for every volunteer

**This is a limit of the trust model, and is stated [there](../../docs/threat-model.md#whoever-takes-over-a-server-or-steals-a-secret).**

- **Found by** reading the documents' limits.
- **Why it stays:** A worker has nothing but a signature by which to tell its publisher's program from another, and the thief's signature is the publisher's. Demanding several signatures would be a new
  feature for a project with several maintainers, and whoever stole that many keys could do the same. No promise says otherwise.
- **What limits it:** The key is on no host. The thief must also answer for the download site, the grid must have told the worker that it needs another release, and its owner must have allowed updates.
  A release can drop the key.
- **Test:** `the_release_key_can_be_changed_and_the_old_one_then_counts_for_nothing` shows the remedy.
