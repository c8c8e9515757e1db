# The worker deleted its owner's files in a folder that was in use

- **Found by** an independent check of volunteers' PCs.
- **How it showed.** With `--dir ~`, starting or uninstalling deleted `~/scratch`.
- **Cause.** Nothing checked that the folder was the worker's.
- **Fix.** A worker marks its folder, and every command but `status` refuses an unmarked one that holds other files. A folder of 0.3.0 is known by its settings or invitation. A notary refuses a `scratch` or `shelf` that no notary made.
- **Test.** `no_worker_command_touches_a_folder_that_holds_other_files`
- **Cost.** None.
