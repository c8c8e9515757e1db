# Two fetches of studies into one folder both succeeded

- **Found by** an independent check of release 0.9.0.
- **How it showed:** The folder then verified as neither study.
- **Cause:** Only each sample's own folder was locked.
- **Fix:** The study's folder is locked before it is looked at.
- **Test:** `a_folder_that_was_fetched_in_part_is_completed_and_no_change_to_it_is_overwritten`.
- **Cost:** None.
