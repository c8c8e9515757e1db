# Spot checks hid a standstill when each PC could reach only one notary

- **Found by** an independent check, once. It then repeated in three runs of three, with three PCs that had no UDP, and each a way to another of three notaries.
- **How it showed:** The job gained no task for up to 280 s, and `job explain` named no standstill.
- **Cause:** A spot check counted as movement. One gets through whenever a mapper is made again on a PC that can reach the checking notary, which happened all the time while no reducer got its pieces. That put off the first step, once to 167 s.
  The step then had more mappers made again, and so ended its own alarm within a second, before a helper had finished anything.
- **Fix:** A spot check is no movement, since it finishes no task. The bytes that a notary receives for it still are.
- **Test:** `spot_checks_neither_put_off_an_alarm_nor_end_it`. [A script](../../tests/known-bugs/each-pc-reaches-one-notary), which is run by hand, fails three times of three with 0.7.0, and passes three of three now.
- **Cost:** A job that waits only for spot checks, of outputs that the notaries already have, can raise a false alarm. **Such a grid is still slow:** the script's job takes about five minutes, as it did before, and its first reducer ends after more than two.
  The scheduler does not learn which PC can reach which notary, so outputs are made again that another notary could have read.
