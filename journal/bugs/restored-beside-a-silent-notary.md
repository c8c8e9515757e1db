# A restored notary was saved without its share while another was down

- **Found by** an independent check of the fix for [backup-of-a-restored-store](backup-of-a-restored-store.md).
- **How it showed:** A job ended during a backup. Two notaries were then restored and saved in turn, each while the other was down. The backup lacked that job's input.
- **Cause:** What only the backup needs is found by listing the other notaries. A silent one was skipped, and the notary counted as caught up.
- **Fix:** It keeps `CATCHING-UP`, and surveys again, until it has listed every notary that is not written off. It is ready meanwhile.
- **Test:** `a_notary_that_restarts_during_a_backup_is_not_saved_until_it_has_heard_every_other`.
- **Cost:** Such a notary cannot be saved for up to ten minutes while another is down.
- **Since then:** [A count of what was really saved](../complete-backups.md) has replaced this fix, and its test.
