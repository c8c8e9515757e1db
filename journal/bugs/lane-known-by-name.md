# A study took one file for another by its name or size

- **Found by** an independent check of release 0.9.0.
- **How it showed:** A later run's `S1.fq.gz`, submitted from its own folder, replaced the first run's. A lane at `fastq?acc=SRR2` was never counted. A file that had not arrived passed for counted, and one that had changed but kept its size was ignored. Each sheet exited with 0.
- **Cause:** A file was remembered by its path as it was typed, or its URL without the query. Where no checksum matched, an equal name decided.
- **Fix:** A file that is at hand is known only by its contents, and one that is gone by its stated checksum or its whole address. Other contents at a known address are refused without `--replace`. [The rule](../sheets-as-changes.md).
- **Test:** `a_file_is_known_by_its_contents_and_one_that_is_gone_by_its_whole_address`.
- **Cost:** A URL with another `ETag`, or none, is downloaded to be compared. So is each that release 0.9.0 counted, once.
