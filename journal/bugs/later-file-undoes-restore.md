# One host's file of a later day undid a whole restore

- **Found by** an independent reading of 0.6.0, and then shown by our test.
- **How it showed:** A result was deleted between Monday's backup and Tuesday's. The grid was restored to Monday to get it back, but one host was given Tuesday's file. The result was still deleted, and nothing had warned.
- **Cause:** Raft goes on from the newest log among the restored hosts. No host knew which backup the first had been given.
- **Fix:** [The incarnation's name says so](../restore-point.md). A later file is refused, and of another incarnation's only the store is restored.
- **Test:** `a_later_days_file_on_one_host_does_not_undo_a_whole_restore`; `only_a_ledger_of_a_later_backup_would_undo_a_restore`.
- **Cost:** The name has about 32 letters, and had 12. Whoever mixes days must begin with the newest file.
