# The runbook's steps for lost data and for a retired host did not fit every backup

- **Found by** an independent check of the operator's tools, by reading.
- **How it showed:** It was read in the runbook. With five hosts, a job's lost objects are in several hosts' files, and copying those folders over each other overwrites their packs. The command for a retired host found nothing in a file of 0.3.0, or in one that holds the bucket.
- **Cause:** The first step was older than `incoming`, and the second named one of three places where a file can have its store.
- **Fix:** Both unpack into `incoming`, and the runbook names the three places.
- **Test:** None of its own. The steps for lost data were run on five hosts. `the_backup_of_a_notary_that_has_gone_is_taken_in_by_another` tests the mechanism.
- **Cost:** None.
