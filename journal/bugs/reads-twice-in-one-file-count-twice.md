# Reads that are in one file twice count twice (open)

- **Found by:** an independent check of the rules for [mates](../evidence-of-cuts.md) and [shared reads](../shared-reads.md).
- **How it showed:** `cat` had put one lane of five into a file twice, or all of an MGI run. It was counted.
- **Cause:** a file repeats itself only if over a quarter of its sampled names do, and only names that are known to be unique count.
- **Fix:** none has been tried. A lower share must first be held against honest files.
- **Test:** `reads_twice_in_one_file_count_twice`, which is expected to fail.
