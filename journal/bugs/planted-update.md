# Another user of a PC could have their program run as a worker's update

- **Found by** an independent check of volunteers' PCs.
- **How it showed.** In a folder that a group could write to, it ran within four commands.
- **Cause.** Only owners were checked, and not modes, and `updates` could be a link to a folder like `/tmp`.
- **Fix.** On Unix, nothing is run from below a folder that another user can write to, or through such a link. **Windows still checks nothing,** and the signature is still checked only at the download: an installed program may not know the key of a later release.
- **Test.** `no_update_is_run_from_where_another_user_could_put_one`
- **Cost.** None.
