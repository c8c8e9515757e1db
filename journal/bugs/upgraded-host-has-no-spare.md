# A host that an earlier release restored has no spare of its `INCARNATION`

- **Found by** an independent attack on the fixes of restores.
- **How it showed:** It lost that file, and stayed out.
- **Cause:** Only a restore or a join writes the spare.
- **Fix:** Each start writes both files again unless they agree. The spare is also read if the first file is empty or damaged, which used to stop a lone coordinator.
- **Test:** `a_start_writes_the_spare_of_the_incarnations_name_and_a_lone_host_uses_it`.
- **Cost:** None.
