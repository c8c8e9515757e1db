# An upload under way stopped its submitter's jobs on an idle grid

- **Found by** an independent check of clients' histories.
- **How it showed:** five small jobs waited for a free worker until the upload was given up. So did one job beside 8, 20 or 270 uploads.
- **Cause:** uploads counted as jobs three times: in the submitter's share of slots, among the jobs under way, and among the 256 active ones.
- **Fix:** a submitter's open uploads have a queue, a share and limits of their own.
- **Test:** `an_uploads_waiting_reducers_do_not_use_up_its_submitters_share`; `uploads_that_have_yet_to_begin_take_no_jobs_place`.
- **Cost:** a submitter may have 256 active uploads besides 256 active jobs.
