# One PC slept, another hung up, and the leader exited

- **Found by** an independent review of the code, and shown on real processes by an independent check.
- **How it showed:** "cannot convert float seconds to Duration", once 62 or 63 reducers were late before any had finished.
- **Cause:** Until a stage's time is known, each late attempt doubles the guess at it, and nothing capped that. One place checked that the guess fitted a `Duration`, and then tripled it. From about 25 doublings on, the stage's waits lasted for years.
- **Fix:** The guess doubles twelve times at most, and never beyond six hours. Every estimate becomes a `Duration` in one function, `estimate::duration`, which caps it at 30 days. Three places had each had their own answer to an overflow: none, zero and the greatest value.
- **Test:** `no_number_of_late_reducers_makes_a_wait_overflow_or_last_for_days`. [The check's script](../../tests/known-bugs/sleeping-pc-crashes-leader) is run by hand, since its set-up needs a quiet machine.
  Its PCs now have 16 cores and not 8: after 0.5.0, only 192 of its 375 reducers would start. So changed, it showed the bug on 0.5.0 in two runs of two, and held on 0.6.0 in two of two.
- **Cost:** A stage whose first tasks take several hours may get more needless rivals. The budget for speculation still bounds them.
