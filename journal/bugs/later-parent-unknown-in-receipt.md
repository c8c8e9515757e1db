# A receipt lost a parent that ran during its child's upload

- **Found by** an independent check of chained pipelines.
- **How it showed:** A source added `job:ID` to an upload that was older than that job. The receipt said for good that the parent's root was unknown, with a risk of 1.
- **Cause:** To rule out circles, a parent had to have a lower number than its child. A job that begins during its upload takes its number then.
- **Fix:** A parent must be finalized when its child is acknowledged, which rules out circles by itself. So [format 5](../format-5.md) drops the other test. In format 4 the coordinator refuses to close such an upload, and says to activate.
  Failing the early job would have given it a new number in format 4. But a second copy of the request could then have failed the acknowledged job.
- **Test:** `a_parent_that_ran_during_its_childs_upload_is_known_from_format_5_on`.
- **Cost:** Jobs that 0.5.0 acknowledged keep their receipts, and pass that risk on. Run them again.
