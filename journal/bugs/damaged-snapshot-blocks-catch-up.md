# A running coordinator never noticed damage to its snapshot

- **Found by** an independent check of the operator's tools in 0.6.0.
- **How it showed:** With one bit flipped, a leader sent the file to an empty disk again and again. If the bit raised the term, no later snapshot was written, while the log was still dropped. A grid of one then lost acknowledged jobs at its next restart.
- **Cause:** The file's first bytes were believed without its hash.
- **Fix:** A snapshot is checked before it is sent, or taken to be as new as the next. A damaged one is written again from memory.
- **Test:** `a_damaged_snapshot_that_looks_newer_is_replaced_before_the_log_is_dropped`; `a_leader_whose_snapshot_is_damaged_still_fills_an_empty_disk`.
- **Cost:** Each snapshot is read once more before it is replaced or sent.
