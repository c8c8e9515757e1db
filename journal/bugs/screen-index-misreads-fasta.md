# The screening example gave one sequence's reads to another

- **Found by** an independent check of the clients.
- **How it showed:** Its reference was two files joined with `cat`, the first with no last line end, or each with a byte order mark. All of the second one's reads were counted for the first. Comments were taken for bases.
- **Cause:** `index.py` has its own reader of FASTA, which lacked those guards.
- **Fix:** It drops marks and comments, and refuses a header among the bases.
- **Test:** `the_examples_index_reads_a_reference_as_editors_save_it_or_refuses_it`.
- **Cost:** None.
