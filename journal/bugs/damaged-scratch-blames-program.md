# A damaged scratch file counted as the program's fault

- **Found by** an independent check that read the code.
- **How it showed:** It has not been seen on a grid. By reading, a notary whose disk changed a sorter's file could fail a job, where it should wait for another machine.
- **Cause:** The error had the kind that marks a program's own failures.
- **Fix:** It is the machine's fault, like any other damage to a disk.
- **Test:** `a_run_comes_back_as_it_was_written_or_not_at_all`.
- **Cost:** None.
