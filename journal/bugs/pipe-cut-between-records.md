# A pipe whose writer dies between two records is counted as whole

- **Found by** reading the limits of [the strict reader](broken-fasta-pipe.md).
- **How it showed:** `head -n 400 reads.fq |` and a writer that is killed after 400 lines give one result.
- **Cause:** Both send the same bytes and the same end of file. Only the shell, as the writer's parent, learns how it ended, and the writer may be on another machine.
- **Fix:** None is possible in a reader, short of refusing every plain pipe. [The guide](../../docs/input.md#damaged-input) says which cuts cannot be seen, and what to do.
- **Test:** None: the two cases cannot be told apart.
- **Cost:** None.
