# `worker uninstall` and `worker set` reported success in a folder that was not the installed worker's

- **Found by** an independent check of the clients.
- **How it showed:** After `install --dir pc`, either command without `--dir`, or with a mistyped one, exited with 0. The worker went on with its old limits, and started again at the next login.
- **Cause:** Each acted on whatever folder it was given, even one that did not exist, and looked at the login entry only to see whether it was that folder's.
- **Fix:** While the entry is for another folder, both need a `--dir` in which a worker has been, and otherwise fail and name the installed one. `uninstall` also refuses a `--dir` that is no worker's if nothing is installed.
  `status` and `uninstall` mention a worker that is installed elsewhere. `pause`, `resume`, `stop` and `leave` failed already.
- **Test:** `a_command_that_misses_the_installed_workers_folder_fails_and_names_it`
- **Cost:** Beside an installed worker, a second one gets its first limits from `run`, and not from `set`. If it is in the default folder, these two commands need `--dir` for it too.
