# Without a majority, a sheet with no `--name` was refused only after 14 s

- **Found by** an independent check of release 0.9.0.
- **How it showed:** A plain file was refused in half that time.
- **Cause:** The first sample's failure was followed by a second request, to tell the grid's fault from the sample's.
- **Fix:** Such a sheet first asks which samples have jobs, and that failure ends it.
- **Test:** No test asserts the time. With two of three coordinators killed, it took 7.0 s on a busy machine.
- **Cost:** None.
