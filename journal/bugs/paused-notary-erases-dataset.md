# A notary that was paused while the ledger went back erased a dataset

- **Found by** an independent check of suspected losses.
- **How it showed:** A notary was paused just after it had heard that a dataset was kept. Most coordinators returned from snapshots. The notary then deleted every part.
- **Cause:** It asked a second time for the parts, and turned the answer "unknown" into an empty list.
- **Fix:** The parts come with what the ledger needs at that same reading. If that differs from the first answer, the round deletes nothing, and a survey does not call the dataset whole. See the [rule](../deleting-after-a-restore.md).
- **Test:** `a_dataset_stays_if_the_ledger_goes_back_between_two_questions`.
- **Cost:** None.
