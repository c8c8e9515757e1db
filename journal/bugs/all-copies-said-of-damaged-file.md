# "All its copies" is said of a file that was damaged since it was last read

- **Status.** Not mended. No status can know this.
- **Found by** an independent reading of the promises.
- **How it showed:** Six bytes of a part were overwritten under a running notary. Twenty seconds later the status still said "Every object has all its copies".
- **Cause:** The status reports the last reading of each copy, and an unused one is read once a week.
- **Why no fix is possible:** A disk that damages a file tells nobody, so only a read can show it. Reading 10 TB takes 14 hours, and a file can be damaged behind the reader.
  Watching each file's time of change would catch only another program's writes. Reading more often would shorten the week, and not end it. Neither was built.
- **What is done:** It costs data only if the other copy's disk is then given up. [A drain](drain-ends-on-unread-copies.md) reads everything first. The steps for replacing a disk that still works now begin with that reading too.
