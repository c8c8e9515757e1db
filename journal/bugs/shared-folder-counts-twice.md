# Two notaries with one store counted each file as two copies

- **Found by** an independent reading of [the fix for shedding from a shared folder](shared-folder-sheds-only-copy.md).
- **How it showed:** Two notaries whose `store` was a link to one folder both ran, and the status said "all its copies". By reading, a save on those two was confirmed with one real copy, and a third notary could shed its own on their word. A silent one was taken not to share the folder.
- **Cause:** A notary locked its own folder, and not the store, which may be a link or a mount.
- **Fix:** It also locks the file `LOCK` in its store, before it touches anything there, and does not start if another has. A lock on the folder itself would not reach another host over NFS.
  We had rejected a refusal, since it stops a grid that has run like that. But such a grid confirms copies that it does not have.
  An independent check found that the lock was lost when the store was emptied or mounted over. So a notary takes it again whenever the store has another stamp, and stops if another has it.
- **Test:** `a_notary_does_not_start_on_the_store_of_another`; `a_store_that_was_emptied_is_locked_again_once_it_has_a_stamp`.
- **Cost:** A store's disk cannot be unmounted under a running notary. Where there are no locks, or a link is changed under a running notary, only the check before shedding remains.
