# A stranger's idle connections made coordinators exit

- **Found by** an independent check of the core.
- **How it showed:** With a limit of 1,024 open files, two coordinators of three exited at their next snapshot.
- **Cause:** Any error with a snapshot stops Raft for good, also that no file can be opened just now.
- **Fix:** Such a snapshot is tried again until it works. A coordinator also raises its soft limit to its hard one.
- **Test:** `a_coordinator_that_can_open_no_file_when_a_snapshot_is_due_goes_on`
- **Cost:** None.
