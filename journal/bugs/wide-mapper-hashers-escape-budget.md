# A wide mapper's hashers were under no budget

- **Found by** an independent check of volunteers' PCs, by reading.
- **How it showed:** By arithmetic, a mapper in passes with 65,536 reducers took 250 MB more on each core. It does not explain [the restarts at 20 TB](../runs/twenty-terabytes.md), where it was 15 MB.
- **Cause:** The writer kept two hashers of 2 kB for each piece: one in case it was dropped, and one in case it was spilled.
- **Fix:** It keeps one, and they count as the kernel's memory. A user's kernel waits for that. A built-in one spills sooner, and if that is not enough, such kernels run one at a time.
  A smaller hasher of our own would still hold up to 1 kB of each piece, and would put our code behind every root.
- **Test:** `mappers_whose_hashers_exceed_the_memory_of_a_core_run_one_at_a_time`.
- **Cost:** With under 350 MB a core, the widest mappers use one core. One such writer, of 129 MB, may still exceed a very small worker's budget, but not the 500 MB that it has besides. The list of spilled ranges is not counted: 16 bytes a piece for each spill.
