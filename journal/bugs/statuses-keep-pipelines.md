# A submitter could make the ledger keep 100 kB for each failed or deleted job

- **Found by** reading the fix of [status-erased](status-erased.md).
- **How it showed:** Ten thousand such statuses would take a gigabyte of every coordinator's memory.
- **Cause:** A status kept its whole pipeline and draft, and statuses were bounded only in number.
- **Fix:** It drops the lists of attachments and of the input's division. It counts once for each 8 KiB of text that is left, against its own owner's share.
- **Test:** `the_statuses_of_jobs_without_data_are_bounded_in_bytes`
- **Cost:** Whoever has jobs with kilobytes of parameters keeps fewer statuses, once the grid has 10,000.
