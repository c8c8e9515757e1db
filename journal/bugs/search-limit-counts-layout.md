# The public search counted spaces and numbers as letters

- **Found by** an independent check of results and their tools.
- **How it showed:** 16,569 letters, numbered as on a database's page, were "too much". A header after a byte order mark was missed, and FASTQ was refused.
- **Cause:** The limit was put on the text's bytes.
- **Fix:** The letters of the sequences are counted. The page checks only the size of its request.
- **Test:** `only_the_letters_of_sequences_count_towards_the_limit`.
- **Cost:** None.
