# The public search joined a list of k-mers into one sequence

- **Found by** an independent check of the web pages.
- **How it showed:** Three solid 31-mers, one on each line, gave one row: 63 k-mers, 7% solid, median 0.
- **Cause:** Text without a header was always one sequence.
- **Fix:** If most of its words have k letters, each is looked up by itself. Other lines cannot be told from a wrapped sequence, so they are joined, and the page says so and how to part them.
- **Test:** `the_page_takes_a_list_of_kmers_as_query_does_and_says_when_it_joins_lines`.
- **Cost:** A bare sequence that is wrapped at exactly k letters needs a header.
