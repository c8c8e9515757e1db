# One error page left results out of a "complete" backup

- **Found by** an independent check of imports, with a mock bucket.
- **How it showed:** One listing during `backup-host` got such [a page](error-page-ends-listing.md). `end-backup` said "is complete". After a restore into an empty bucket the result was lost. If the page answered the list of jobs, all were.
- **Cause:** The backup saved whatever one listing named, and compared that with nothing.
- **Fix:** Beside the check of listings, `backup-host` reads every object that the backup's ledger or the present one relies on, listed or not, and fails without it. What has no hash to check must have its listed size. See the [rule](../bucket-evidence.md).
- **Test:** `a_backup_has_what_its_own_ledger_needs_whatever_the_bucket_lists`; `no_page_is_saved_as_a_stamp_or_a_finalization_record`. `a_backup_that_began_before_a_store_was_taken_in_is_never_complete` used to save a half-filled bucket, and now expects a refusal.
- **Cost:** A bucket that has lost an object cannot be backed up until that is restored or its job deleted, as was already so for a damaged one. Each result's listing is read twice.
