# The search box lost k-mers of a pasted sequence

- **Found by** an independent check, in a browser.
- **How it showed:** A sequence of 42 k-mers on two indented lines was shown as "12 of 12 solid". In GenBank's layout it had none.
- **Cause:** Spaces and digits broke the sequence, as they do in a file. The parser's warning had no way to the page.
- **Fix:** A search drops spaces and digits from all but headers.
- **Test:** `a_pasted_sequence_keeps_its_kmers_however_it_is_laid_out`.
- **Cost:** Separate k-mers that are pasted with spaces between them are one sequence, as they already were on separate lines.
