# The template of `pipeline new` misread its list of barcodes

- **Found by** an independent check of clients and connectors.
- **How it showed:** A byte order mark lost the first barcode, trailing spaces lost all, and a blank line matched every read.
- **Cause:** Each line was taken as it was.
- **Fix:** The list is split at white space, in either case, and a word that is not all bases fails the task.
- **Test:** `the_rust_template_reads_fastq_and_a_side_input_and_a_panic_reaches_its_author`.
- **Cost:** Pipelines that were copied from the template keep the fault.
