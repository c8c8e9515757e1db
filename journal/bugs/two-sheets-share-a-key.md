# Two sheets at once shared a key, and one was refused

- **Found by** an independent check of this release's fixes.
- **How it showed:** Two studies had samples and files of equal names and sizes. In 39 of 40 pairs one was told to delete the other's job. None got a wrong job.
- **Cause:** Our [own fix](resorted-sheet-counts-again.md). It turned to the key with whole paths only if the first had been in use before the upload.
- **Fix:** It asks after the refusal, so the two at once take the same path as one after the other.
- **Test:** `a_sample_keeps_its_job_when_the_sheet_is_sorted_or_moved_and_not_when_its_reads_change` covers that path. No test forces the overlap.
- **Cost:** The slower study may send that sample twice.
