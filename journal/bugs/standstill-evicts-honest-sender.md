# The rule of progress took an honest sender for a withholder

- **Found by** an independent check of [that rule](../standstills.md), before any release had it.
- **How it showed:** A pipeline with no input wrote 121 MB on one PC, which sent it at its line's full rate. After 77 s it was told to delete it all.
- **Cause:** The share that a notary had received was turned into bytes by the output's *credible* size, which follows from the job's input.
- **Fix:** It goes by the signed size. A liar gains nothing by inflating that, since it has to send those bytes.
- **Test:** `a_holder_that_starves_a_notary_is_left_out_for_a_while_and_one_that_is_busy_with_another_read_is_not`.
- **Cost:** None.
