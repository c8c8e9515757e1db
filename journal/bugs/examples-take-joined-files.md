# Two examples took files that had been joined wrongly

- **Found by** an independent check of 0.7.0, as a lead, and then shown by our test.
- **How it showed:** The screening's `index.py` made seeds of FASTQ that followed a reference, and gave one sequence's bases to another if its header had run into a comment. Kinship's `describe` took two samples on one line for one, which shifts all later names.
- **Cause:** Each has a reader of its own.
- **Fix:** `index.py` refuses what assay refuses among bases and in comments. `describe` wants as many fields in each line, and at most six in an only line. The other examples read only what assay has checked, or are others' programs.
- **Test:** `the_examples_index_reads_a_reference_as_editors_save_it_or_refuses_it`, `two_samples_on_one_line_are_refused`.
- **Cost:** None.
