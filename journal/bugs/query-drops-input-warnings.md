# `query --fasta` called a gene absent if its lines had spaces

- **Found by** an independent check of results and their tools.
- **How it showed:** A gene with 570 solid k-mers had none when it was saved in groups of ten, or as RNA. The public page found all 570 in the grouped text.
- **Cause:** The page removed the layout before it called the shared reader, and the command did not.
- **Fix:** The shared reader skips blanks and digits, and reads U as T. Passing on the counting reader's warnings was weighed, but would have left the figure wrong.
- **Test:** `a_gene_is_found_whatever_its_layout_and_also_as_rna`.
- **Cost:** A query and a count now read a space differently. Counting still breaks at one, with its warning, since roots must not change.
