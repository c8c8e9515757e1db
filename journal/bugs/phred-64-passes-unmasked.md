# Some Phred+64 files passed `--min-quality` unmasked

- **Found by** an independent check of clients and connectors.
- **How it showed:** A run whose best quality was 32, and one that began with 1,000 failed reads, had every base of quality 2 counted. Phred+33 reads of qualities 40 to 71 were refused, with advice that would have spoilt them.
- **Cause:** The encoding was guessed from the first 100,000 qualities, and only if their best was `a` to `j`.
- **Fix:** [The whole file decides](../quality-encodings.md). What stays ambiguous is refused, and `--quality-offset` settles it.
- **Test:** `the_encoding_is_judged_by_the_whole_file_however_that_is_read`; `a_stated_encoding_is_masked_by_its_own_scale`; `an_import_judges_the_encoding_by_the_whole_object_or_takes_it_as_stated`.
- **Cost:** A file whose slice is in doubt is read once more on each machine. Phred+33 with no quality under 26 and one over 42 now needs the option too.
