# A backup from before notaries were retired lacked results when it was restored

- **Found by** an independent check of the operator's tools.
- **How it showed:** Three of six notaries were retired after a backup. Restored on the other three, a twentieth of the files were lost.
- **Cause:** The retired hosts' files had no place to go: two stores cannot be unpacked over each other.
- **Fix:** A notary takes in the stores that it finds in its folder `incoming`, and the runbook unpacks the retired hosts' files there.
- **Test:** `the_backup_of_a_notary_that_has_gone_is_taken_in_by_another`.
- **Cost:** That notary needs room for those stores twice, and starts later.
