# A private version's name for a sample reached a public page

- **Found by** an independent check.
- **How it showed:** A submitter added a published job to another study under a new name. The result's public title then had that name.
- **Cause:** The title took the name from the job's first study, if any version of that was public.
- **Fix:** It takes the name and the title from the first public version that lists the job.
- **Test:** `a_version_keeps_its_page_through_an_upgrade_a_later_version_and_a_withdrawal`.
- **Cost:** None.
