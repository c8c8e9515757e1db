# Moving a running worker's folder ended its pause

- **Found by** an independent check of the clients.
- **How it showed:** The worker took tasks and failed each. `worker stop` in the new place never ended.
- **Cause:** Commands reach the daemon through files, for which it looked at the old path. Its lock had moved with the folder, so it still seemed to run there.
- **Fix:** A daemon whose folder has gone stops at once, and says why. Only "no such file", for both its lock and its invitation, counts as gone.
- **Test:** [`moved-folder-unpauses-worker`](../../tests/known-bugs/moved-folder-unpauses-worker).
- **Cost:** Such a worker hands nothing over.
