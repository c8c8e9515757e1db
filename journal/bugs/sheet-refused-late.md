# Without a majority, a sheet was refused only after 14 s

- **Found by** an independent check.
- **How it showed.** A plain file is refused in half that time.
- **Cause.** After a sample's failure, a second request told the grid's fault from the sample's.
- **Fix.** A sheet with no study asks the grid once before its first sample.
- **Test.** None, since it would assert a time. The check's own script holds.
- **Cost.** One request a sheet.
